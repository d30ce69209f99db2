# The history checker and the fault runner

## The problem

The servers' own tests share the servers' assumptions. The checker was therefore written first from the
promises, the documents and the public client, before its author had read the node, replica, sealer, ledger,
store or read path. It reuses the verifier and the audit's sums, so a mistake in the commitment itself is
outside its reach.

It has to judge a local cluster whose faults it knows, and also a cluster of many machines whose faults come
from outside. So the recorder judges nothing and needs only a client's config, and the check is offline.

## Decisions

**Porcupine's clock is the epoch.** A read may be old as long as it names its epoch, so reads are not
linearizable in real time and cannot be given their real intervals. Giving each read an interval open to the
past was considered and not built: any subset of the reads that match a state can then be placed, which is
exponential. With epochs as time, a write lies inside its epoch, a proof at an epoch's end, and only writes in
doubt span more. One separate rule brings real time back: a write must land in a later epoch than any that the
recorder had seen before sending it. The order of lines is the evidence for that, so no clock is trusted, and
histories from several machines need no common one. The price is that each recorder has its own keys.

**Keys wear out.** A key is replaced after 60 writes or with 6 unsettled, which bounds the search. A quarter of
the writes go to keys written only once, because a later write can hide a lost one.

**Nodes are also asked directly.** The Go client passes over a node that refuses or lies. Two thirds of the
random reads, and the proofs of acknowledged writes, go to one node's own replica, and are stored unverified.

**What the checker cannot know is a demand in the file.** Only whoever injects faults knows that a shard has no
quorum, or that the cluster is well. It records that, and the checker judges it from the same evidence as the rest.
When the planner arrived, a shard with two dead members could rightly get a new one while it was watched; the
recorder now excuses the shards whose holders changed.

**"On two disks" needs repair to be impossible.** After a restart a lone copy is repaired to three within
seconds, and then all prove it. So one fault restarts everything with the nodes cut off from each other.

**Every fault starts from a whole cluster.** That keeps within the fault model without any bookkeeping of copies,
and makes progress checkable after each one. Overlap comes from faults that are themselves sequences.

## Can it fail?

A test doctors a real history in 29 ways, and each is reported as the right kind. Servers with a part removed were
also run, with `chaos --duration 100s --seed 1 --rate 100`:

| Removed | Result |
|---|---|
| The table of request ids | 1,150 violations: `applied_twice`, `order`, `refused_appeared` |
| Appending to the WAL | 2,002: `one_copy`, `no_progress` |
| The second attestation | **None**, in 13 faults |
| The same, after the change below | 1,889: `one_copy` |

The wrong guess was that killing everything at a random moment would catch a write sealed on one disk. The backups
get each batch whether or not the sealers wait for them. The fault now cuts the nodes apart one to three epochs
before the kill, which leaves each primary with batches that it alone has.

A missing fsync cannot be caught here, since the page cache outlives a killed process. The simulation catches it.

## What it found

No wrong answer and no lost write: not in 26 runs of two to three minutes (676 faults, 2,656 splits, 8,550 moves), nor in
12 minutes at 8,192 shards before the planner existed (62 faults), nor in the 30 minutes at 8,192 shards after it
(112 faults, 268,822 acknowledged writes). The simulation did find a lost half of a split in the same code, which
these runs missed: real processes are seldom killed at one exact step. What they found was about time and memory.

**Replacing a node would have taken 13 minutes.** The first 30-minute run at 8,192 shards stalled on its 23rd fault, a node lost
for good. Reopening that cluster showed shards short of a replica falling by only 2.6 a second, from 2,048. A node
took 16 copies at a time, a move takes about three epochs however small the shard, and all went to the emptiest
node. The limit is now 256, and the one on bytes still paces large shards. The same fault then healed in 53 s.

**A client never recovered from an outage.** This came from trying `record` beside `bench` and restarting every
process. The checker passed with a longest root gap of 5.5 s, yet `bench` saw 37 s, and its reads stayed at a tenth of
their rate to the end. The nodes answered curl in 17 to 52 ms meanwhile. A goroutine dump showed 50,000 requests
queued in the HTTP transport: without batching, each hedge outlived its read by up to 10 s, and nothing bounded them.
Unbatched reads now wait in the same queue as batched ones, which skips the abandoned. In the same experiment, failed
operations fell from 64,502 in 50 s to 376 in 36 s, and reads were back at their full rate 16 s after the kill.

**Slow clients broke the memory budget.** With 100 readers that never took a large JSON reply, a node with 256 MiB
held 382 and 338 MiB in two of four runs. The allowances for requests were 128 MiB each whatever the budget, and a
reply was counted only after it had been encoded. A body was also counted at its announced size, so 16 stalled
bodies used up the whole allowance for writes until they timed out, and the test took 36 to 69 s. Allowances now
follow the budget, cover the encoding, and grow as a body arrives; a stalled reader is dropped after 10 s. The test
then saw 156 to 212 MiB and took 18 to 23 s.

**A soft limit at the budget is over the budget.** Under a flood a node held 228 to 256 MiB of 256, and once just
more. The runtime's limit is now up to 64 MiB lower: 221 to 223 MiB in four runs.

**A sealer exits on a full disk.** The first test expected it to stay up, as a node does. Exiting is its documented
behaviour, so that test was replaced by one that requires roots to go on meanwhile, and the sealer to return by
itself and then carry a majority.

## Stalls of the machine that runs it

A busy machine would break the demand for service as a fault does. So `chaos` times a little work and an fsync ten times a second, records each that is 100 ms late as a stall,
and does not judge service from then until 10 s later. Its verdict counts the stalls.

## Faults under a real load

The load of `chaos` is too light to cause folds, evictions or mirrors, so run `bench` beside it:

```sh
shardroot chaos --dir run --duration 10m --patience 4m --slots 256 --page-records 16 --memory 256MiB &
sleep 10
shardroot --config run/client.json bench --records 200000 --value-bytes 600 --rate 2000 --duration 8m --patience 2m
```

To find races, build with `-race`, send a tenth of that load, and search `run/logs` for `DATA RACE`.
