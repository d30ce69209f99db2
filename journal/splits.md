# Splitting shards

## The problem

Ranges are fixed at `init`, and real keys are not even. With default settings, 5 million keys under one prefix
all went to one shard on three of twelve nodes. The opening key has a fixed count of shard numbers, each with a
fixed count of slots, and shards did not yet [merge](merges.md). So there were three questions: when to spend a number, where to cut,
and what happens when numbers or slots are gone.

## Decisions

**The planner says when, and the primary says where.** The sealers never see a key. Sending them samples would put
keys in every report, for shards that almost never split. The primary instead looks at 15 keys of a large batch and
reports one bit: whether most went to one page. That bit tells appends and single hot keys, which no split divides,
from load that one would. It also chooses the cut: at the end of the appends, at the median write, or in the middle.

**A split copies nothing.** Both halves stay on the same nodes, and the store's rows do not carry the shard number.
Spreading is then an ordinary move. A split that also moved would have needed a copy inside one epoch.

**Full is not enough; the shard must be growing.** A cut at the end of a log leaves a shard that is full by design.
Splitting by slots alone would halve each of those for nothing.

**Numbers get dearer as they run out.** A log that spends all numbers on full shards and then has none keeps all the
rest in its last shard, which no move can even out. Below a quarter of the numbers, the need required rises as one
over the numbers left. After 5 million records in a registry whose 128 numbers are meant for about 3 million, 5 to
13 numbers were still spare, and the largest shard had 80,000 to 200,000 records.

## What failed

**A flooded shard never split.** The first run of 5 million ascending keys ended with 16 shards, all records in one
of them. The split batch waited for the shard's intake to be empty, which under a flood it never is. The tests had
passed because their writers paused. Now the split follows the next batch, and the rest of the intake goes to the
halves. The same load then ended with 110 shards, and 123 after the registry load.

**"When slots run out, pages grow" was true of one page.** With no free slot, appends all landed in the last page,
and each batch rehashed it whole. At 50,000 writes a second a default shard of 256 slots overflows within one epoch,
long before any planner can act, so this is the normal case and not an edge. Now a page over three times the mean
takes slots that are freed by joining small neighbours. That made pages uneven within a shard, so the middle of such
a shard is found by counting records: the median shard during the load went from about 23,000 records to 45,000.

**Every change began a new generation,** which throws away the shard's unsealed batches. Only a new primary, a new
member or a cancelled split needs that fence. Reserving a number, or adding a learner or a mirror, happens exactly
when a shard is busiest, and now leaves its writes alone.

**The end of a log was moved.** A new upper half reports at once, before it has been written, and looked like an idle
shard on an overloaded node. Its primary was changed with 50,000 writes a second on their way to it. A half must now
report for a whole epoch first.

**One appender filled its node.** A node held 32 MiB of unsealed writes, and 50,000 appends a second need
about 30, so one late seal brought refusals, and the rate fell to 3,000 a second and stayed low. Retries arrive out
of order, and a shard that no longer looks like a log can be split by load as well. The appender also shared that
allowance with every other shard on its node.
Writes that go to one page now have their own, twice as large. Writes handed back by a split were counted twice
against it, too.

## What is left

One shard's batches are applied one after another: 16,000 appends took 40 to 150 ms on a crowded machine. A split
idles the shard from 72% of an epoch until the seal. Both bound one appender, whatever the size of the cluster.

An appender that falls behind on starved cores [recovers only if it offers less than they can take](bugs/appender-never-recovers.md). One early load of
ascending keys also stopped at 3.1 million records with its error unrecorded, and did not recur in three later loads.

The upper half of a hot shard starts cold, and its readers pay for that. Its slots are numbered anew under another slice
of the opening key, so none of the parent's terms or digests fit it. The primary does compute its upper terms, to attest
the split, but in a prover that it then closes (`prepareOnce`), and `Anticipate` readies only the lower half. The cure
that we see has three parts, and is not built: hand that prover to the new replica, and make one on warm backups too;
give the new shard a hot cache from its first read; and between the split batch and its seal, open the upper half's
pages that were popular in the parent.

## Why an appender stayed behind

We logged each epoch of the shard's primary: its intake, its refusals and the time of each job. At 100,000 appends
a second, which is too many, the rate sealed fell from 62,000 a second to 8,000. The primary was refusing up to
1.4 million writes between two notices. The client sent its whole backlog again about twice a second, and a node
must decrypt, decode and check a write before its loop can refuse it. Applying 16,000 appends went from about 30 ms
to between 60 and 470, splits missed their seals, and so the shard idled longer and the backlog grew. The changes of
primary came with new generations, to a backup and back, as a failover's do.

The client now sends refused writes back to a node oldest first, and about 100,000 a second at most. To compare, we
ran both clients at the same time on two clusters, at 50,000 a second for 36 s, and paused the sealers for 6 s.

| Cores for cluster and load | Refusals by nodes, before and after | Writes that failed, of 1.8 million |
|---|--:|--:|
| Any; each cluster used about 4.6 | 0.71 and 0.26 million | none and none |
| Four for each, shared with other work | 8.7 and 3.2 million | 538,000 and 11,000 |
| The same eight for both, shared with other work | 7.9 and 4.6 million | 444,000 and 600,000 |

The second row flatters the change, because that cluster happened to get more CPU. The third is the fair one, and
shows no gain in writes. So our guess that the retries were the whole cause was wrong. Pacing bounds the waste, but
the load needs about 4.6 server cores; with them either client catches up, and with three neither does. A node that
refused a request before reading it would save the rest of the waste. We have not built that.

## With room to spare

On 32 cores, after writes had become cheaper, the appender held 50,000 a second with a p99 of 2.76 s, and cleared a 6 s
pause of the sealers within 8 s. The earlier 3.9 s needed no change to splits. On four cores it still falls behind.

One run on ascending keys counted 8,641 wrong answers. The script had counted its rounds in a subshell, so it repeated
the first, and the checker took the preload to be untouched. With true rounds there were none.

## The old epochs of a half that split off

The upper half of a split inherits no leaving holders, since they never held anything under its number. But they have its keys for
the epochs before they left. While such a node remembered those epochs it served them. After a restart it saw only the lower half's
range, and refused. With one more node down, a rolling restart then left some keys with no node to prove them.

We first meant to give the upper half its parent's leaving holders. That changes what old entries of the sealers' log do when they are
replayed: a node's removal, for one, depends on what it holds. Instead a node that does not remember an epoch asks a sealer which shard
had the key then, if any shard of its own starts at or before that key. A holder that lacks an epoch also asks, so that its refusal names the holders of that time.

## Learners and generations

Reserving a split, adding or dismissing a learner or mirror, preferring a member and releasing a removed replica start no [generation](replication.md#what-starts-a-generation).
Both halves of a split keep the shard's learners, and a hand-back that is sealed with the split applies to both.

A split that draws a lost slice of the opening key is tried again under another number.

## When numbers run low

Once under a quarter of the shard numbers are left, a shard whose writes are all at one place, as with ascending keys, splits ever later,
or its newest half would end up with all later records.

## Shards that fill together

A cluster that was 80% busy collapsed after 80 s of a steady load, in both runs that got so far: commits took 3 to 16 s, and half a million writes were refused. The first folds
came at the same time, and we blamed those, and then a full disk. A profile showed splits. Under random keys all 336 shards ran out of slots together, at about 15,000
records each, and the planner began 32 splits an epoch on three nodes. The page store copies the upper half, with a read for each pending value.
By the count of records, the highest rounds of [the last comparison](against-b9282241.md) reached the same point.

| Option | |
|---|---|
| Split only on idle nodes | Not built. A steady load would put all splits off, and then have the same storm with larger shards |
| A fixed number for each node | Not built. Any steady state must split two records for each that is inserted, so a fixed pace is too quick or falls behind for good |
| **A number that rises with the cube of the shard's size** | One or two when the slots run out, seven with full pages, and 32 at 1.7 times that. It settles where it matches the growth |

Shards that are hot, too large to place or appended to do not wait. With that, one run of 40 s went through the same point at 48,000 writes a second with a p99 of 2.5 s for acknowledgements and 9 ms for
reads, and nothing refused. The machine was a fifth quicker then. The work is spread and not saved: a split took at least 22 ms on each replica, and most shards had yet to split when that run ended.

## Splits on busy nodes

That pace is counted in beats, and takes no account of what a split costs. A shard of 85,000 records took each member about 140 ms: 57 to cut its pages anew, 50 to copy the upper half, and the rest for the curve.
Two of those in each beat are a seventh of a fast core, and a third of a slow one. All of a doubling's splits then came in a fifth of its time, and up to 12% of another publisher's writes were late.

| Option | |
|---|---|
| Cheaper splits | Not built. `Split` hashes the upper half only for `Repack` to hash it again, but that is an eighth of the whole |
| A steeper rise with the shard's size | Not built. All shards have the same size, so the wave would only come later |
| **A node with a delay of a quarter of a gap splits 1.7 records for each write that it takes** | That rises with the square of the size, to four with full pages. Idle nodes split as before |

Five nodes shared two cores, with 32 shards of the default size. One publisher grew them at 17,000 writes a second, and another sent 1,000. These are the worst 10 s while the shards split.

| | The splits took | Cores busy | The light publisher's late writes | The other's |
|---|--:|--:|--:|--:|
| Before | 40 s | 92% | 1.6% | 8.2% |
| After | 90 s | 82% | 0.4% | 0.6% |

These are single runs, and the second had a build on the same cores in its first 10 s, before any split. We left those out.
The last shards split with about half as many records again, and their pages are that much larger until then. Full-size shards were not split under load.
Each of those would stop its own writes for about 2 s on a slow node, which is rare enough not to show in a percentile.
