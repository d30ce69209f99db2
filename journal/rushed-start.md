# A loaded node finishes its start before it takes its load

## The problem

After a power cut under load, [dense nodes](full-recovery.md#the-full-size-with-these-changes) were not within the limits for over two minutes. We blamed the price of the checks, and above all the first touch of memory.

These figures are from 24 one-core virtual machines with 37 million records each, at 22,700 writes a second with their reads, kept history, transactions and a hot shard. They are the means of all the nodes' profiles, for one cut of d1e90294.

| A node's start | CPU-seconds | Floor |
|---|--:|--:|
| Opening the store, and the commitments of the lists of pages | 1.3 | |
| The terms of the shards that it leads | 0.9 | |
| Reading and hashing all pages, at 190 ns a record | 7.0 | 3.7, which is the kernels, the reads and their checksums |
| First touches of memory, for the led shards' pages and for the heap | 3.4 | |
| All | 12.6 | |

A node gets 55 to 65% of its core, and this load takes 40%, or more while the caches are cold. **So the start needs about 22 s of the whole node, and it was given 8 to 16% for 90 s.**
Work that is put off until the load is back costs five times as long as work that is done before.

## What unchecked copies cost

We first took the backups' checks for spare work, which nothing waits for. That was wrong. While most backups are unchecked:

- A busy primary's readers have nowhere to go, and its shards cannot be given to another member.
- A hot shard's caches have one supplier. A third of the hot reads failed until the others had been checked.
- A backup does without aids whenever the other is late, and is then late itself.

## Options

Each row is one cut on those machines. Later builds also had other changes, and the hosts varied, so only large steps mean anything.

| Option | Late writes after 60, 90 and 120 s | Failed reads after 60 s | |
|---|---|--:|---|
| Lead each shard once it is checked, and check the backups' copies as upkeep | 24, 13, 2.7% | 4.5% | What we had |
| The same, on the build of the next two rows | 19, 19, 4.9% | 1.2% | |
| Check the led shards first, shed reads meanwhile, and rest the other checks while the node is strained | 18, 28, 34% | 14% | **It never recovered** |
| The same, and the check caches no page | 28, 31, 18% | 12% | The led shards were checked about 5 s sooner. Batches, reads and reading ahead then took 7 points more for over a minute |
| Rush until each shard has two provers, and rest the others | 28, 6.4, 0.6% | 24% | The checks had 33% of a core in the first 15 s, and not 12%. The client was by then failing reads of its own accord |
| **Rush all the checks,** and spare the seeds | 4.5, 0.0, 0.0% | 7.8% | Chosen. It had 2,000 hot reads a second, and the others 5,000 |

With the last, under 1% of the writes were late after 80 s, and 3.1% from 60 to 70 s. Half of the nodes served their replicas after 28 s, 90% after 44 and the last after 64, where those were 81, 103 and 104.
Its load was lighter and its writes were cheaper, so not all of that is the rush's.

The fourth row settles [an older question](power-cut.md#on-one-machine): the check should cache. A page's first touch costs about as much as reading it again, and is best paid while no writer waits.

## The rule

A node **rushes** from its start for as long as some check is vital, and for 40 s at most. A check is vital if its shard has fewer than two provers, or if over a quarter of the node's peers are checking too.

- So a node that restarts alone hardly rushes, and one that is slower than its peers stops when they have finished.
- Reads keep 8% of what the process gets, where they had 30%. That holds only while the checks lack their share, so a node with cores to spare refuses nothing for it.
- A node that is offered 250 writes a second for each core leads no shard meanwhile. One with less is meant to take writes at once, but [a backlog counts too](bugs/light-load-waits-for-the-rush.md).
- The limit of 40 s is for nodes whose checks wait for the disk, and take minutes.

**The load is judged by what is offered.** We first went by the time that batches took, as the old rule did. A node that leads nothing is not busy, so it then took all its shards at once.
Publishers come back one to three seconds after a node's first notice, so a large shard waits four seconds for them.

## Two bugs that the logs showed

- [A node that led few shards took all that it held.](bugs/relieved-node-takes-all-shards.md)
- [Refused reads went to the seeds.](bugs/refused-reads-swamp-the-seeds.md) That one grows with the registry.

The cut caused hardly any copies. Repairs had 0.1 to 0.4% of a core, and 1.2% while checks were rested.

## A cheaper check

A check now hashes about ten pages together, so that the top levels of their trees fill the lanes. In `BenchmarkLoad` of `node/repair`, in turns on a busy machine, 225, 213, 223 and 232 ns a record became 198, 201, 159 and 208.
In the dense nodes' profiles the trees' upper levels fell from 16 to 13% of a check.

The rest is flat: the kernels 24%, direct reads 22%, merging pending rows 18%, writing the cells 16%, and checksums 6%. Stored leaves would spare two blocks of three, but the check is there to distrust them.

| Also tried | Result |
|---|---|
| Small pages for the cache, and not huge ones | 0.6 to 0.8 s a gigabyte against 2.4 to 2.7, on a large machine with much fragmented memory. Huge pages that had just been freed took 0.2. So the price is the host's, for memory that the guest has given back, and a small machine has no other. Not tried on one |

## On one machine

Four nodes on one core were no model of this. Their windows assume ten times the speed that they had, and a neighbour on the core's other thread moved their load from 31 to 46% between runs.
We then gave each node a core, a full node's load and a fifth of its records, and had a patched build do each piece of a check five times. That showed the shape of the large runs, with half as much work again.
The old rule had 100% of the reads late after 80 s, with 40% of each core taken. With 32% taken, two provers and a rest had the limits back after about 70 s, and the whole rush after about 52. Those are single runs.

## What stands in the way of 45 s

- The rush takes 28 s on the median node. That is 12.6 CPU-seconds at 48% of a core, with 2 s to start the process.
- The slowest machines need twice as long, and finish their checks beside their load.
- It then takes about 25 s to seal or refuse what publishers have gathered. Meanwhile cold leaves, old epochs and shards that change their primary add 5 to 7 points to a load of 40.
- Backups that derive terms for single reads take 3 to 5% of a core, about 10 ms at a time. That began with the transactions, and we did not find out why their copies are missing.

## What it costs

A loaded registry takes no write at all for 20 to 30 s after a power cut, where its first shards came back after 10 and its last after 40. Publishers give up after about 20 s, so more writes are refused in that time.
A lightly loaded one takes writes to its large shards four seconds later, or far more if publishers have gathered many.
