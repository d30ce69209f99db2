# A simulation in which work has a price

## The problem

The simulation let [the collapse under overload](overload-with-reads.md) through. Its reads, caches and copies took no time, its jobs never shared a core, and it had no gate.

## What it has now

A process that has `sim.Prices` gets one core. Every 2 ms that is divided among its loop, its read port and its jobs, by the weights that the kernel gives them. The real `Turns` and `Gate` run on the simulated clock, as a `sched.Driven`, and the node is given that gate.
Flow control, the gauge of heat and the planner are the real ones too. The other tests have no prices, and replay as before.

| Work | us | From |
|---|--:|---|
| A write, for its three replicas: in batches; in the loop, the peers and the collector | 40; 50 | [The profiles under overload](overload-with-reads.md#the-model) |
| A read; the part that the gate sees | 190; 120 | The same |
| A refusal | 40 | The gate's price of a request |
| More at a backup | 450 | [A leaf without AVX-512](stray-reads.md#a-crowds-hedges) |
| Deriving terms | 6,000 | [Dense nodes](stray-reads.md#backups-that-lacked-their-terms) |
| A cache's page: to prove; to check | 20; 28 | Profiles of 24 dense nodes, which supplied 7,000 pages a second and fetched 15,000 |
| A thousand bytes of a copy or of a cache's pages, at each end | 4.4 | [A mirror's 125 MB](caches.md) |

A simulated write costs far more real time than those prices, so the core is 16 times slower than they say. Each read is made 16 times, so that a node asks for caches when a real one would.

## The result

Four nodes have 16 shards. The peak is the load that takes four fifths of their cores. They get three times that, with a read for each four writes. These are three seeds, from 4 to 14 s into the overload.

| As shares of the peak | Sealed | Reads answered |
|---|---|---|
| The gate is never told that senders wait, as in 17d23150 | **0.58, 0.61, 0.62** | 2.5, all late |
| The present gate | 1.30, 1.34, 1.31 | 0.85, 0.92, 0.88 |
| The same, while one shard has caches and a wiped node copies its shards | 1.17, 1.15, 1.17 | 0.85, 0.95, 0.84 |

Those are of 358b91fb. With the gate of 98f09d46, which leaves reads more, the first seed has 1.14 and 1.21 in the second row, and 1.03 and 1.23 in the third.

Each test takes 3 to 11 s. The first must go on collapsing, or the prices have stopped counting.

## What it does not show

- **The collapse is to 0.6, where the real one was to 0.05 to 0.4.** Only the gate's old rule is put back. Today's planner gives full nodes no caches, and the readers here do not leave for backups as that release's client did.
- The read port and the client are models of a few dozen lines. They do not hedge. Three quarters of the reads that the present gate answers in the overload take over 100 ms here, on cores that are 16 times slower.
- The loop's work takes the core, but holds up no message. Senders wait for it instead.
- The shards have a few keys each, so a cache costs little: 25 ms in a run, beside 1.3 s for the copies.
- Sealers and disks have no prices.

## Wrong guesses

The first readers tried a backup after each refusal, and came straight back. Refusals then took the reads' whole share, and the present gate answered none at all. They now stay away for as long as the node says, as the Go client does. So a crowd of clients that ignore `Retry-After` may get nothing.

With one shard for each node, each was rightly hot at the peak, and got caches.
