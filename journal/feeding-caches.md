# Feeding many caches from busy members

[Caches](caches.md) had been tried on twelve quiet nodes. On 246 busy ones, [84% of 50,000 hot reads a second were refused](where-the-time-goes.md#after-them) for as long as they lasted.

## Finding it

In that run the caches were half idle. The members had no core left, read 10 to 25 MB a second from their disks, and answered only 500 to 1,000 reads a second.
We had guessed that 47 caches were too many to feed. The guess was wrong: with quick members, the simulation counts the same work for 16 caches and for 48. What matters is the members' speed.

`MEMBER_PERCENT=20 scripts/turning-hot.sh` lets each member run for 4 ms in every 20, which is about what a node of the full size has to spare. With 50 nodes that showed the collapse at once, and
the members sent a shard of 100 MB eight times over in 24 s. `TestSlowMembersGetNoMoreWorkThanQuickOnes` shows it every time.

| A reply takes a member | Caches | Before: caches that ask members | Copies sent | After | Copies sent |
|--:|--:|--:|--:|--:|--:|
| 0 or 40 ms | 16 or 48 | 16 | 1.1 | 16 | 1.1 |
| 400 ms | 16 | 16 | 3.6 | 16 | 1.0 |
| 400 ms | 48 | 39 | 3.8 | 16 | 1.1 |

With quick members each page is opened once an epoch, before and after.

## The causes

Each of these answered slowness with more work.

1. **Timeouts.** A member queued all requests as jobs. After 1 s an asker tried the next member, and after 3 s it dropped the reply. A home that had nothing for 2 s refused, and its askers went to the deputy and then to the members.
2. **Epochs.** A need belonged to one state, so each new epoch asked again for pages that were still on their way.
3. **Late differences.** The store forgets a batch's writes once they are on disk. A cache that was a second late cost two page reads for each changed page.
4. **Readers at the members** ran ahead of the supply, which is a job and so yields.
5. **Clients took busy caches for far ones,** and left them out of the list. That moved every key, so each cache fetched the whole shard and became busier. We found this only after the first four were mended.
6. **Floors were shared by a hash of the key.** The first cache to have an epoch soon raised the floors of all keys. A few reads then waited at each late cache, and filled the client's window for it.
7. **A new primary closes ten batches a second** for a while, and each was announced and opened whole.

## The options

| Option | Against |
|---|---|
| A tree, down which the members push | The members' fan-out was not the trouble. Its inner nodes hold the whole shard, and each level is a busy node more before the seal |
| Fewer caches at first | The simulation collapses with 16 too |
| Longer timeouts | They only move the speed at which it collapses, and a dead home is left later |
| Backups open a third of the slots each | It would at most halve the primary's work. The third replica often has no pages, and gets a state last. Not built |
| **Pull as before, in a closed loop** | One more flag in a reply |

A source now runs one job of each kind for each core, and tells the other askers that their pages are coming. They wait. A cache has each page on its way only once, in whichever state, and takes a reply however late.
It skips the states that nobody waits for. Only homes ask members. A member keeps the last writes of a shard that has caches, and has its own readers wait while it is behind.

Clients ask a holder for the shard's strips, and divide the keys as the caches do. A sample decides only if the strips would be very uneven. A slow or far cache keeps its place.

## What each part gains

These are single runs on four busy cores, with members at 20%, six clients, and 12,000 reads a second, which is more than the clients' one core could send.

| With | Caches | Members sent, MB | Caches fetched, MB |
|---|--:|--:|--:|
| Nothing | 47 | 839, 844 | 795, 880 |
| Causes 1 to 4 mended together | 47 | 214 | 1,098 |
| And strips | 47 | 233 | 1,081 |
| The same | 12 | 124, 178 | 1,635, 1,510 |
| And cause 5 | 12 | 105 | 210 |

At 6,000 reads a second the primary was killed. Each figure is for how long over a third of one run's reads were then late.

| With | Late after the failover for |
|---|--:|
| The above | 3 s, and not at all |
| And cause 6 | 1, 1.5 and 3 s, and twice over 4.5 s |
| And cause 7 | Not at all, three times |

So the floors showed no gain by themselves.

On a quiet machine of 32 cores without IFMA, 47 caches took 50,000 reads a second from six clients for 14 s, with members at 20%. Old and new ran in turns, the new with causes 1 to 5 mended.
Without IFMA each state's openings take most of what such a primary has.

| | Reads lost, of 700,000 | At most 1% late after | Members sent, MB | Other shards' late acknowledgements, worst 2 s |
|---|--:|--:|--:|--:|
| Before | 674,000, 608,000, 656,000 | Never | 625, 396, 497 | 7, 10, 16% |
| After | 127,000, 126,000, 144,000 | 9, 6, 7 s | 105, 105, 105 | 6.5, 0, 1.1% |

Most reads were in time after 4 to 6 s. One copy takes those members about 2 s.

## On sixty machines

`2a6d4ef6`, which had causes 1 to 5 mended, ran on sixty one-core nodes with 720 million records. The hot keys lay in two shards, so each node had four times the hot load that it would at the full size. This is one run.

The members sent little more than one copy, and the reads were served. But each hot read cost its machine about 320 us, nearly half of it outside the node, in the kernel and the tunnel. With 800 a second the machines were 70 to 78% busy
and lost another 10 to 25% to their hosts. A quarter of the hot reads were late at best, and nearly all for 25 s. Of the other writes 10 to 19% were late. The run showed these faults, which have since been mended and have only their tests:

- **The planner took a half-busy machine for a whole one.** It now counts what each has left, so machines that are 55% busy give a shard about 105 caches and not 47.
- **Reads that busy caches refused fell on the members,** and took nearly half of one backup's time. Such a refusal now names no member, and a client asks none in its first round while the caches answer.
- **After a power cut, ten shards that were only being scanned got fifty caches each,** at 200 reads a second. Under 300 now bring a few.
- **Starved caches were dismissed,** since their readers held back and few reads were counted. They now stay while they refuse any.
- **A change of the list moved most homes.** They are now chosen by their numbers, and one cache's going moves under two of sixteen. No replica moves to one of its shard's caches if it has a choice.

## Other caches' keys

Clients hedge to a cache's neighbours, so caches that were all slow gave each other more to fetch. These are single runs with twelve caches and members at 20%, on a noisy machine. The crowd sent 4,000 reads a second, but 2,000 in the last run.

| A late cache, asked for another's page | Ten epochs: MB fetched | Recovered | 200 clients: MB fetched |
|---|--:|---|--:|
| Fetches it | 847 | No | 712 |
| Holds the read until its own pages have come | 417 | No | 554 |
| **Refers the read to the owner** | 140, 123, 234 | Once in three | 834, 575 |

Holding was worst for the readers, since those reads filled the client's window. With members at 32%, ten epochs recovered in both of two runs, after 2 and 3.5 s. The old program had the members send 555 MB in that case and 558 for the crowd, and the new 107 and 136.

## What failed

**Fetching pages in the oldest state that is read** would make every later difference cheap. In two pairs of runs at ten epochs, reads were late for 6.5 and 3.5 s with it, against 2 and 3.5 without, and the members sent more.
It is in [research/oldestfirst](../research/oldestfirst/README.md).

**Opening ahead only the likely cut,** on a primary without caches, was meant for the shard on six cores, whose writes fill three batches a second. On three busy cores with IFMA, at 16,000 reads and 8,000 writes a second, the worst 2 s
had a p99 of 51, 55 and 41 ms, against 43, 44 and 37 in turns. The change is a test of `likelyCut` in `Node.computed`. It was not tried at the full rate, and that row still stands at 31 ms.

## What stands in the way

- **A start sends one copy,** which takes members at 20% about 2 s with IFMA. Reads wait meanwhile.
- **A split** made reads late for 5 s or more, in three runs with members at 20%. In a profile the primary was busy with the split itself: a third of its time went to batches on pages that were no longer in memory, a tenth to copying rows, and 15% to the caches.
  Each half then usually gets more caches, which moves its keys. A new home has the members send its pages again, though its neighbours have them.
- **Ten epochs** need every state, and a difference to an earlier one reads two pages. Members at 20% did not catch up in 12 s.
- **A crowd** of 200 clients never recovered on four cores, where one core ran all of them. So that says little. Its caches still fetched five times the shard.
- **The node does not see what a read costs the machine.** A cached read took about 60 us of its 320 in the read path, which is all that the gate charges. We take that to be why those reads did not give way enough to other shards' writes.
