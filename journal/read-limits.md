# One limit on reads

## The problem

The release limited reads in eight places, each added for one collapse: counts of reads, of large reads and of requests for
commitments; a ration with turns and rests for one overrun shard; a count of derivations and a share of the cores for them; a queue
for the disk; and an allowance of bytes. Turns for the builders of large replies came later ([connections.md](connections.md)).
Each refused or waited by its own rule. And "hot" meant 64 reads an epoch to the cache, 64 again to a backup's terms, 32 openings to the
prover, six leaves to an old version, and 250 a second to the sealers.

Two of the limits made reads fail that the nodes had the cores for. A backup refused all but 24 readers while it derived its terms.
And once mirrors were granted, the members rested 15 parts in 16 until the copies were done, whether or not they were short of CPU.

## Lines

A read now waits in a `line.Line` for a turn, and is refused after a second. It holds no turn while it waits for an epoch, a sealer or its client.

| Line | Turns | For |
|---|---|---|
| Usual | Four a core, so that the disk can be busy too | Keys and short ranges |
| Hot | As many, at a pace that the node may set | The same, of hot shards |
| Slow | Half of the cores, and one | Pages, differences, long ranges, and deriving terms |
| Stray | One, for 50 ms | Deriving terms on a backup |
| One for each of five routes | Four | Replies that list a whole registry or log, and may wait for a sealer |

One line for everything was the first plan. But a derivation takes as long as a hundred reads, so after a restart they would have every turn.
We also meant to take the turn around the whole request. Then 48 readers waiting for a dead sealer would have stopped all others.

A range counts as many reads, by its records and bytes. Readers give way to a new mirror's copy for its first 30 s. A hot shard's primary closes each epoch's last batch up to 0.3 s early
and names it to its followers, which ready that state's proofs before the seal.

Two limits remain beside the lines, since they bound something else: the bytes of large replies, and the requests that readers have open to the sealers.

## Turns alone do not give way

We expected a few turns to keep readers from starving a shard's batches, as a priority would. They do not: a short read is never preempted, so it
finds a turn free, and the queue forms in Go's scheduler. That is why the release had rests. So the hot line has a pace. It falls to a quarter at each
pulse at which the overrun shard's batches have not advanced, or a mirror is copying while goroutines wait for a core. Otherwise it doubles, until it holds nobody back.
The release's fixed rests were sized for one-core machines whose kernel and tunnel took most of a read's time. A pace that follows the wait needs no such figure.

[hot-shard.md](hot-shard.md#a-flood-on-one-core) later replaced that pace, which guarded no other shard's writes.

## One meaning of hot

A shard is hot on a node with 250 reads a second, if those are an eighth of the node's reads. The share was not in the first draft. But a node with
96 full shards has about that rate on each one that it leads, and would have worked ahead for all of them. Caching no longer asks whether a shard is hot.
The Go client still has its own threshold for dividing a shard's keys among the holders, since it sees only its own reads.

## The count

Constants are those declared in `node/reads`, the prover, the API's limits, the node's heat and the store's queue of readers, sizes of structures included.
Those of the pace against a flood of all reads, which belongs to the flow of writes, are not counted.

| | The release | Now |
|---|--:|--:|
| Ways to limit a read | 8, and the requests to sealers | 2, and the same |
| Constants of those limits | 16 | 12 |
| Meanings of hot on a node | 5 | 1 |
| All constants on the node | 58 | 60 |
| Constants of the client's choice of a node | 31 | 36 |
| Caches of openings and pages | 4: openings, shares, old leaves, and a hot shard's slots | 3: openings, shares and pages |
| Other things kept for readers | 7: versions, made leaves, old cuts, old roots, commitments, the map and the status | 11: those, replaced terms, copies, a backup's keys, and the last consistency proof |

So the limits are fewer, but the read path as a whole is not smaller. What copies, replaced terms and hedging added is as much as the limits gave up.

## A mirror that is cut off

A primary fed a mirror itself only when the primary could not hear that mirror's feeder. If the link between the two mirrors was cut, or the one from the primary
to the first mirror of a group, nobody sent the batches, and the mirror was repaired in every epoch: six times in six in the simulation. Only the mirror knows of the cut,
so it now asks the first member that it hears, at each pulse. The request lapses after 1.5 s, so nothing has to take it back.
