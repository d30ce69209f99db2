# Large transactions wait behind their client's large ones for a dead shard
State: fixed
Kind: broken promise
Found by: a model that read the journal

**How it shows.** A part of 1 MiB waits for a silent shard. The same client's next large transaction on that node gets no credit, though all its shards work.

**Cause.** A part keeps its credit while it waits for its partners, which is up to four epochs. [Small transactions have credit of their own](large-parts-hold-up-other-transactions.md), but large ones share theirs.

**Fix.** A large transaction that would have to wait takes a spare lane, unless it needs a shard that those ahead of it may be waiting for. Those are their other shards at which an attempt has failed,
or until one has, the shards that most of them have in common. In Go the spare lane is one more stream, with which the node divides the publisher's credit, so its memory is bounded as before.
In TypeScript a large transaction keeps its turn until it ends, so about 4 MiB at most are stranded, and as much again may pass them. One that waits for a failing shard is refused after its patience.

On six real nodes, two members of a shard were paused, and a Go client sent it eight transactions a second with 1 MiB in a sound shard. Its other large ones took a median of 22 s before, and 1.4 s now.
The slowest took 26 s and 7.4 s. That is one run each, on a busy machine.

Until a silent node has timed out, a client cannot tell it from a sound one that the stranded transactions also need, since neither answers. A transaction that needs the sound one waits for that long, once.

**Other options.** A node could give up a part that lacks its partner at once. But parts of sound transactions often come an epoch apart when credit is short, and would then never meet.
A cap of half the credit for any one partner would slow a load whose transactions all share a key. Neither was built.

**Tests.** `TestALargePartThatWaitsHoldsUpNoOtherLargeOne`, and "large transactions that wait for a dead shard hold up no other large one" in TypeScript.

**Cost.** One more connection to a node while large parts fill its credit. Speed was not measured.
