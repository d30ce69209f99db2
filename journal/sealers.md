# The sealers

Five processes must agree on 8,192 cuts every two seconds, face up to 30,000 nodes, and replay from a seed.
The options below that have no numbers were weighed and not built.

## Who talks to whom

If every node reported to the leader, one process would hold 30,000 connections and compute every top opening.
So each node picks any sealer as its home. The home relays reports to the leader in batches, and computes
openings and notices for its own guests. The leader sees four peers.

A home keeps the reports it has relayed since the last seal, and repeats them to a new leader. Nodes attest again
only after a notice, so otherwise the first epoch after each election would be empty.

## What goes in the log

One entry an epoch holds every cut, about 300 bytes each. Three things were left out:

- **Attestations.** The leader pairs and checks them in memory. The entry names the two boots that attested, and
  the ledger tests generation, base, membership and boots again when it applies it.
- **Cuts staged ahead of the seal.** That would shorten the last step, but a shard with several batches in an epoch
  would cross the log several times.
- **Compressed points.** They would nearly halve the entry, but at the design study's 6 us each, 32,768 of them cost
  every sealer 200 ms.

The leader checks only each shard's best pair, and only near the end of an epoch, since earlier ones are
mostly overtaken. What is still unchecked when the seal is due is checked then.

The ledger holds the right edge of the root log. A sealer that was sent a snapshot can therefore sign the next
epoch at once, and fetch the past afterwards.

## Time

etcd's raft draws election timeouts from `crypto/rand`, so it is never ticked as a follower; the timers are ours.
A follower campaigns after 0.8 to 1.05 s of silence, or within 0.2 s of a broken connection, and pre-votes are
refused while a leader was heard in the last 0.65 s. So short a timeout would unseat leaders on a busy machine, but
one tick moves this clock by at most 60 ms: a starved process reads its messages before it blames anyone. Without
that cap, the test in which the whole machine stalls sees an election.

A leader gives way when its fsync has taken 0.8 s **and** its followers have committed without it. A plain time
limit would pass the lead round for ever among sealers that share one slow disk.

| Longest root gap | Simulated, 2 s epochs | Five real processes, 64 shards |
|---|--:|--:|
| The leader loses power 50 ms before a seal | 2.79 s | |
| The leader is killed, at a random moment (2 runs) | | 2.05 s |
| The leader is paused, at a random moment (3 runs) | | 2.09 s |
| The leader's disk hangs | 2.01 s | |
| A follower restarts | 2.00 s | |

The real runs missed the worst moment. In two of the paused runs the p99 of acknowledgements was 4.0 and 4.4 s,
against 2.6 s in the others; a paused sealer is also some nodes' home, and they leave it only when a notice is late.

## From the seal to the notices

The aim was 100 ms with all 8,192 shards changed. **It has not been shown.** `BenchmarkSeal` runs five sealers in
one process, and every run so far was on 32 cores with a load average of 25 to 100 from other work.

| Median ms until the last notice | First version | Buffers sized, root summed in a batch | Top sums and notices in parallel |
|---|--:|--:|--:|
| 16 nodes | 362 | 222 | 296 |
| 16 nodes, attesting 100 ms before the seal | 271 | 187 | 291 |
| 30,000 nodes | 247 | 350 | 344 |

The noise is larger than either change, so neither is proven. A trace of one sealer in the middle version gave:

| Step | ms | On the loop |
|---|--:|---|
| Choose the cuts, encode, send | 19-42 | yes |
| Commit | 11-24 | no |
| Decode and apply | 19-61 | yes |
| Top sums | 41-67 | no |
| Openings | 19-107 | no |
| Build the notices | 4-11 | no |
| Encode and send them | 7-35 | yes |

We had expected the check of the attestations and the openings to be the whole cost. The check is off the path, and
the openings are one step among several. If idle machines also miss the aim, the next thing to try is to compute
sums and openings from the entry while it is being committed, and show them only afterwards.

Much of this path has since [moved ahead of the seal](seal-to-notice.md).

## CPU for each epoch

The sealers' work counts toward the cost of a write. These are the CPU-ms that all five use for an epoch in which 8,192 shards change, in `BenchmarkSeal`.
Each pair was run in turns, on a noisy machine.

| Change | Before | After | |
|---|---|---|---|
| Allocate less in the decoder, the top sums and the archive's tables | 1,252, 1,383, 1,304 | 1,150, 1,248, 1,109 | Kept: 11% less |
| Guess a list's encoded size from its first elements | 1,336, 1,386, 1,316 | 1,411, 1,351, 1,335 | No gain; dropped |

That is 0.6 cores, or 1.5 us for each write at 400,000 a second.

## The past

Rows in Pebble would have brought compactions and a second kind of corruption into the sealer. Plain files won,
because a file that fails its checksum is simply missing, and missing files come from a peer. Every sixteenth
epoch's table is whole and the others hold what changed since, so any epoch is two reads and an idle registry
writes little. An epoch's sums are rebuilt when it is asked for, compared with its signed root, and cached: 32
epochs at 8,192 shard numbers. Reads spread over the whole window would miss that cache, so it relies on nodes
keeping their own notices.

## Handing primaries back

Failovers would otherwise pile primaries on whoever stayed up. A seal returns up to 128 shards to their preferred
members, each of which has been up for two epochs and has attested the very cut being sealed. A member that reaches
the sealers but not its backups would win and lose its shard over and over, so the gap between one shard's handbacks
doubles while they do not last.
