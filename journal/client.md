# The client: retries, freshness and speed

All figures come from one 32-core AMD EPYC machine that other builds and clusters shared, at load averages of
28 to 60. They are single runs unless a count is given, so only large differences mean anything.

## Writes without a goroutine each

At 200,000 writes a second and 2-second epochs, several hundred thousand writes are always waiting for a seal.
So a write is a struct in a slice, owned in turn by its primary's queue, a request, and a retry list. One loop
moves them, and there is a goroutine only for each request. Against a primary that applies nothing, over
HTTP/2 and TLS in the same process, `BenchmarkSubmit` takes 1.3 us a write on 2 cores and 0.63 us on 8. No
rival was built.

## Learning of a failover

A paused primary neither answers nor closes its connection, and a healthy one is silent for up to an epoch
too. A time-out therefore cannot be short. The client instead polls the shard map every 300 ms while writes
are under way, and takes writes back from any request whose node has lost the shard. It asks the backups of
the oldest request, since holders hear of a grant before other nodes do. With a primary paused by SIGSTOP,
three writes were sealed 2.8, 2.8 and 3.8 s after the pause; the map had changed after 0.8, 1.6 and 1.5 s. The
request's own time-out is 12 s.

The first version reported a shard with its primary and a backup dead as `unreachable`, which the end-to-end
test of that case rejected: the publisher needs to hear `no_quorum`. Asking a backup on every retry would
let a stalled backup turn clean refusals into `unknown` (R6), so backups are asked only after patience has run
out.

## Reads that never go back

One floor for the whole client is simplest, but nodes hear of an epoch at slightly different times, so after
each seal every read would wait for its node to catch up with the fastest. The client keeps a floor for each
shard, raised by its own reads and acknowledgements, and a global floor that trails the newest root by 500 ms.
A shard whose range has changed starts from the highest floor of any shard.

A new process has no floor, yet people expect `put` and then `get` to show the write. Only the primary is sure
to have it, so a new client waits 300 ms before it hedges, and the delay then falls with the latencies that it
sees, to no less than 50 ms. (It first fell to 8 ms, but a backup's openings are cold, so a hedge around a
primary that is only busy adds load.) Across processes this is still not a guarantee; `MinEpoch` and `--epoch` are. With the primary paused,
the slowest of about 220 reads took 54 to 57 ms in three runs, and the median 2.6 ms.

## A time-out that passed for an absence

The first version had a bug that gave wrong answers. A read ignored failures that came after its deadline, so
as not to blame a node for them. If such a failure was the last reply, the read gave up and returned its most
telling failure, which was nil, and with it the zero `Answer`: an absence that nobody had proven. The tests
against lying, refusing and stalling nodes all passed, since each left a good node or a recorded failure. The
benchmark's comparison of every answer with what was acknowledged reported four wrong answers in a run with
read time-outs. Giving up now always makes an error, and `TestRunningOutOfTimeIsAnError` forces that order of
events. A search for other places where a limit could pass for success found one: over 8 MiB of blank lines
in a CSV file looked like its end.

## Batching reads

A node got at most four requests for keys at once (now twelve), and reads that wait behind them go together. An idle
client so pays no delay. With 256 readers and no pairing checks on a five-node cluster, two runs gave 21,800
and 24,500 reads a second, against 21,000 and 17,400 with a request for each read. That is a far smaller gain
than the design study's 500,000 replies a second in batches of 16 suggested; the machine was saturated, and
the cause was not profiled.

Only idle connections were limited at first. In the hot-shard benchmark, with a request for each read, a
queue at the servers made the client open some 20,000 sockets, which slowed the servers further. It now opens
at most 256 to a node.

## The import window

`import` bounds the bytes under way with a window. The first rule halved it whenever any write needed a second
attempt. On 16 shards that loaded 1.5 million records in 12 to 14 s. On 8,192 shards it took 82 s once and 22 s
the next time. A trace of the second run showed why: 0.04% to 0.8% of writes were retried in every 3 s, so the
window could hardly grow. The node that was inspected had refused only with `not_primary`, never for overload.
The window now halves only when over a fifth of a round's bytes meet trouble, and the same load took 15 s.
The process spends 10 to 20 us of CPU on a record, against about 1 us of wall time in `BenchmarkSubmit`. The profile shows
no single cause: parsing, the map of busy keys, handing over results, and garbage collection each take 10 to 15%.

The last line of a key wins because a key has one write under way at a time, and only the newest line waits
behind it. Relying on the order within a request would fail at the first partial retry.

## Reading ahead in a range

A segment's start is known only once the one before it has been parsed, so a shard is read serially, and
parallel work has to come from later shards. For 1.5 million records in 16 shards, printed as JSON:

| Version | Time |
|---|--:|
| One segment ahead in each of 32 shards, printed by encoding/json | 15.1 s |
| The same, with lines appended directly | 11.4 s |
| 16 segments a shard, within 128 MiB for all | 11.6 s |
| 8 segments in each of the nearest 6 shards | 11.6, 9.6 and 9.0 s |
| 48 segments in each of the nearest 6 shards | 2.8 and 2.5 s |

The third and fourth rows rested on a wrong guess, that a segment is 10,000 records. Nodes end one at 512 KiB,
so those buffers held a small part of a 25 MB shard. Shards much larger than the buffer will fall back toward
the serial rate; checking one segment while fetching the next has not been tried. The same records in 8,192
shards took 4.2 and 4.6 s.

## A range of everything

With 4 million records in pages of up to 3, a whole range took 73 s where `audit --full` took 7. We guessed that the
reading ahead was too shallow. It was not: every page has an opening to make and to check, and there were 2 million.
An audit makes none. A range cannot do as it does, since one shard's top levels do not bind its commitment
(condition 9). So we cut the cost of a page. These are first scans of an eighth of that registry (1,024 shards,
231,000 pages), one run each:

| After | Client, CPU-s | Nodes, CPU-s |
|---|--:|--:|
| Nothing | 32 to 39 | 23 |
| Points decompressed together in vector lanes, one deed for each shard, 256 pages a segment, fewer collections | 10 | 21 |
| A shard gets its leaves before a long segment, not after 40 openings from values | 9.5 | 17 |

A second scan costs the nodes 6 s, so most of the rest is making terms that no reader had needed before.

The whole registry (8,192 shards, 4 million records, 1.8 million pages) then took 20 s at first and 14 s the second
time, with six nodes and the client on nine cores. `audit --full` took 5.6 s. The 73 s was on 32 cores without IFMA, so
only the table compares like with like.

## Reads of one shard's floor

A range must name one epoch before it knows its shards, so it used to ask for the highest floor of any. Just after a
seal that made it wait for its node to catch up with the fastest. A short range now asks for its first shard's floor,
and asks again only if it both got an older epoch and went past that shard. Reads of named epochs also have their own
queue for each node, so that they delay no batch of the latest. Neither change was measured by itself.

## Files as people save them

Spreadsheets quote TSV fields and Unix tools do not, so `"x"` has two readings. Lazy quoting in encoding/csv
would pick one silently, and lets an unmatched quote swallow the following lines. The importer stops and
names the two flags instead. Rewriting small samples in 105 ways found one silent misread, a space after each
comma; the header now decides whether such spaces are data.
