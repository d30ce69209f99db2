# A statement with each root

Four open wrong answers had one cause: a client had to take a node's word for something that only the sealers know. Those things are what became of a write, whether an epoch is gone, and how the clocks have moved.
Each had been patched with votes among nodes, and one liar that was a client's only source beat every such rule. So most sealers now sign those facts with each root. [The format](../docs/formats.md#statements) and [the rules](../docs/protocol.md#statements) are in the manual.
[Watches](passing-gaps.md) and [searches by time](searching-by-time.md) have their own entries.

## Where it goes

| Option | Outcome |
|---|---|
| In the header, or as more lines of the checkpoint | Every released verifier would refuse the root |
| Signed on request, as the steps back were | It needs most sealers at the moment of asking, and a round of calls for each client |
| A second signature, made with the root's and sent in the same message | **Chosen.** It adds no round trip. Its text starts with a line of its own, so it passes for no checkpoint, succession or cosignature |

New clients have no fallback without it, since a liar would otherwise plead an older format. Only the newest is stored. The chains of ids lead back, and the lists are whole.

## Making it

Every sealer must sign the same bytes. The first plan computed the statement from the ledger when it was to be signed. That is wrong: reports of archives and changes of retention come between seals, and a sealer may start from a snapshot of any moment.
So the seal makes it, and the snapshot keeps it. Only the shards' tree is left out, because nothing but a seal changes a leaf, and a tree in every frozen state would cost 0.7 MB each at 8,192 shards.

The judged lag was enforced only by the leader's pool, which is no promise that a later leader must keep. The ledger now keeps the oldest judged epoch, never lowers it, and tests each cut against it.

The steps back of an earlier format are not in the ledger, and each sealer's chronicle may have other holes. So the conversion cannot list them by itself. The first leader whose chronicle is whole puts them into a seal.
That was tried on real processes. Three sealers of 3a833e14 ran four minutes ahead for 13 epochs and were converted. They were then restarted in turn, and later ran 20 s behind for 13 epochs.
The annex had both old steps, the full stop, and the two new steps within 10 ms of their size, and nothing for the restarts. Of seven searches, the new client and the released one each answered the same four rightly, and refused the other three.

## What a node pays

Measured by `BenchmarkTree`, on one core of a busy machine. The node holds ten shards.

| Shards | The sealer's tree, each epoch | Branches in a notice | Ten separate paths would be | The sealer, for each notice | The node, only if a path is asked for |
|--:|--:|--:|--:|--:|--:|
| 128 | 0.06 ms | 992 B | 2,240 B | 1.2 µs | 12 µs |
| 8,192 | 4.7 ms | 2,944 B | 4,160 B | 5.1 µs | 28 µs |
| 100,000 | 54 ms | 4,032 B | 5,440 B | 5.5 µs | 36 µs |

A path for each shard was the first plan. It would add 3.4 MB to each notice of a node that holds all of 8,192 shards, and such a node needs no branch at all.
The statement itself is about 280 bytes with three sealers. A node checks no signature of it, since every client does. It writes it into the file of its newest root, so there is no further sync.

## The long lists

| Option | Outcome |
|---|---|
| In each notice | The steps can reach 80 KB, for each of 30,000 nodes in every epoch |
| Fetched when a client asks | A search by time would need a sealer again |
| By hash, with the archives' runs as they report them | The hash would change with each report, and all nodes would fetch it |
| By hash, with a run left open where it meets the window or the retention | **Chosen.** It changes only when a gap, an archive, a retention, a lease or a step comes or goes. A node then asks its own sealer once |

## Room for a hand-over

A registry may be handed over to a new root log, whose epochs start at a multiple of 2^40. The statement has the log's number, an epoch apart from the checkpoint's size, and a hash for what permits that.
[The hand-over](handover.md) has since taken up the number and the hash. A verifier refuses any epoch that does not end its checkpoint. It ignores a last field of bytes, so that a later release can say more without shutting these clients out.
