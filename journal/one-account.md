# One account of memory

## The problem

Each user of memory had a share of its own. A node's caches and batches could take 180% of the part that is for them, its ports, replies and inbox more than a third of the budget beside that, and its shards another third.
After each collection the store's cache and the writes gave way to the rest. Nothing else did, and two users were not counted at all.
So [starved nodes with many shards](bugs/overload-passes-the-least-budget.md) and [nodes with grown pages](bugs/grown-pages-pass-memory.md) passed their budgets.

## Options

Only the last was built, so the others are arguments and not measurements.

| Option | Verdict |
|---|---|
| Shrink the shares until they add up to 100% | A node seldom has all its loads at once. Each would be refused at about a third of what works today |
| Count every allocation, and measure nothing | A profile of a node with many shards has over 40 holders of a megabyte or more, and a quarter of its heap's limit goes to gaps and the runtime. No count would be right |
| One counter that every buffer changes | Every core would write one cache line for each request |
| Keep each user's least size free at all times | On a node of 128 MiB those take all that is free, so no port could ever borrow |
| Shrink the store's cache at each charge | Batches come and go by tens of megabytes each second, and would push out pages for nothing. The room for garbage already bridges the time until the next collection |
| **Claims on measured free memory** | Chosen |

## The design

`sys/memory` has one account for each process. Its free memory is measured after each collection: the heap's limit, less what is live and the least room for garbage, plus what the store's cache could give up.
Each user has a claim, and may hold what it has and what is free, between a least and a most. What one is charged, the others cannot have.

| Claim | It is charged | When there is no room |
|---|---|---|
| The three ports | Before a connection is accepted, or a body is read | Idle connections are closed, newcomers wait, and bodies are refused. No busy connection is closed for it |
| Large replies | Before a batch's scratch is made, and as each proof is added | `overloaded` |
| The inboxes, and notices at their decoded size | Before a message is queued. Each connection holds one more, which it has just read | The transport stops reading |
| Reads and scrubs of large pages, and reads of stored epochs | Before the read | They take turns |
| Batches | At each pass, before the window is given to senders | The window narrows |
| Terms, the read path's caches and other nodes' hot shards | A few times a second. They keep to their limits by their own counts | They shrink towards their least |

**Nobody waits for another user.** A claim can always have its least, and one that holds nothing can take anything. So a wait ends when the user's own earlier buffers are freed, and batches and reads cannot block each other.
The least sizes of ports, replies and inboxes fit together in the room for garbage, which a test checks for every budget.

**The hot path has no shared counter.** A claim's counter replaces the one that its user had. The account's lock is taken only when that has moved by a thousandth of the budget.

This replaced the replies' allowance, three semaphores, the ports' own counters and the switch that stretched two caches. Sealers and archives are now measured too, and their ports and inboxes give way as a node's do.

## Results

Servers of 256 MiB with 8,192 shards were put on one core, under 3,000 writes a second for 130 s. Most writes fail in such a run. Each row is one run.

| Program | Replicas on a node | Nodes' peaks, MiB | Sealers' |
|---|--:|--:|--:|
| Before | 4,915 | 271 to **291** | 226 |
| With the account | 4,915 | 239 to **259** | 226 |
| The same | 4,096 | 229 to 242 | 225 |

We took 4,096 for the true limit, and were wrong. These runs had two cores and 1,000 writes a second, a program built with cgo, and faults: two nodes were emptied, one had a flood of old epochs, and a sealer was restarted.

| Program | Replicas on a node | The fullest node, MiB | The fullest sealer |
|---|--:|--:|--:|
| With the account. The emptied nodes did not come back | 4,096 | **353** | 232 |
| Also keeping less of the answers about missed epochs. From here on they came back | 4,096 | **279** | 239 |
| The same | 3,511 | 239 | 233 |
| The same | 3,072 | 246 | 235 |

The host was busier in the last two, and their loads were cut off before they had ended. A replica now counts for so much that about 3,400 fit. That is a refusal, and no gain: a node with 4,096 works while it has the CPU.
Its caches still hold about 25 MB at their least. To give that up might let 4,096 fit, but would bring more compactions to a node that lacks the CPU for them. It was not tried.

**Speed.** Three one-core nodes shared four cores of a busy host with their sealers and the load. These are sealed writes for each CPU-second, in alternating runs of 20 s.

| Load | Before | After |
|---|---|---|
| 1 GiB, 10,000 writes a second in batches | 17,442, 16,830, 17,773 | 16,261, 17,026, 17,242 |
| 128 MiB, 6,000 a second | 6,579, 7,200, 6,836 | 7,142, 6,830, 6,900 |

The means differ by -3% and +1%, which is less than the runs of one program do. Nothing was refused. A profile of a node under writes had none of its 118 samples in the account.

## What is not charged

These are measured, so the claims give way to them, but nothing asks first: the queues to peers, the replies of a copy, and the signers' cache. Each has a bound of its own.
A sealer's log, backlogs and past epochs [are charged](bugs/overload-passes-the-least-budget.md#the-fix-for-sealers), but only the last give way.
The store's cache still has its own budget, which each measurement sets.
