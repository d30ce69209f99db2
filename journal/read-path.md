# The read path

The caches, limits and hedging described here were later replaced: see [cheap-proofs.md](cheap-proofs.md) and [read-limits.md](read-limits.md).

## The problem

Three loads pull in different directions. A hot shard wants 50,000 proofs a second on six cores, which is
120 us each, sockets included. The registry load spreads its reads so thinly that almost none repeats. And
a tenth of those name one of 150 old epochs, on a node that may hold 1,536 replicas. Throughout, an answer
must come from the epoch named, and from a state that reproduces the seal.

All figures are from a 32-vCPU AMD EPYC that other work kept at a load of 28 to 55. CPU times moved by half
between runs, and latencies by much more.

## What a proof rests on

There are three checks, and none is made for each request. The top openings of a notice are checked against
the root in one batch. The prover checks a version's slot values against the sealed data. A page is hashed
when it is loaded, which the proof needs anyway, and compared with its slot. A node that hands the read path
a wrong version therefore gets a refusal and a report of damage, not a bad proof.

Only damage to the newest cut is reported. Repair mends nothing older, so reporting more would let any reader
keep a replica in repair by asking for one rotten old epoch.

## The window

A read of epoch E needs the shard's top opening for E, and that changes in every epoch, even for an idle shard.

| Option | Memory at 1,536 replicas, 150 epochs | Each old read |
|---|--:|---|
| Ask a sealer | none | a round trip and a pairing check |
| Keep the points as they come | 74 MB, by arithmetic | nothing |
| Keep them compressed, in one array an epoch | 39 MB (258,574 bytes an epoch, measured) | five decompressions |

The target load has 10,000 old reads a second, so the first option would put that many requests on the
sealers and as many pairing checks on the nodes. We keep the third, and fall back on the first after a
restart, for pinned epochs, and when memory is short. Only three epochs hold store versions. Publishing an
epoch to 1,536 replicas takes 11 ms, four fifths of it in the check (`BenchmarkPublish`).

## Caching only what is hot

We did not build or measure a general cache. Under the registry load a shard gets about 25 reads an epoch over
at least 200 pages, and every opening changes with the epoch, so few reads could hit one. A shard gets an array of slots once
it has 64 reads in an epoch, and loses it when it cools. A hit takes no lock. Pages are matched by digest, so
an unchanged one passes to the next epoch and needs only its new opening.

The bottlenecks, in the order met (`BenchmarkFullShard`: 366,000 records, 2,000 writes an epoch):

1. **Values, not curves.** We expected openings to dominate a hot read. With pages and openings cached it took
   29.5 us, and 62% of that was one Pebble seek for each record: about 36 us, not the 6 us of the design study.
   A slot now loads its page's values on the third miss and finds them by hash, so they survive changes to the
   page. That gave 21.6 us, over five epochs that include filling the cache.
2. **The start of an epoch.** Every opening changes with every seal, so each replica opens all 4,096 slots
   within about a quarter of a second. At 42 us each, p99 was 72 ms while the median was 4 ms. One slot's two
   sums leave most vector lanes empty, so a much-read version now opens a family of 16 slots at once: 15 us
   each (`BenchmarkOpen`). The next run had a p99 of 12 ms, though the machine's load differed too.
3. **Late backups.** A seal waits for two replicas. In a run that was short of CPU, one node refused 4,725 reads
   because it had published an epoch whose cut it had not finished. It now answers a read of the latest epoch
   from the epoch before, and says so. We have not measured this again under that load.

A cold read of that shard took 151 us, one of an old epoch 959 us, and a range of 100 took 577 us.

## The first runs at 50,000 a second

Three nodes with `--cores 2` and 4 GiB each, one shard, 50,000 single-proof requests a second for 16 s. The
load was open loop, from a bare socket client on 192 connections that checked only each reply's status.

| Writes a second | Cores | p50 | p99 | p99 of the best 2 s | Cores used |
|--:|---|--:|--:|--:|--:|
| 1,000 | any | 1.0 ms | 12 ms | 6.2 ms | 5.9 |
| 1,000 | pinned to 6, shared with other work | 4.0 ms | 461 ms | 19 ms | 4.1 |
| 20,000 | any | 2.4 ms | 47 ms | 24 ms | 6.8 |
| 20,000 | pinned to 6, shared with other work | only 32,000 a second | | | 4.6 |

So the rate is there with 1,000 writes a second, but p99 of 10 ms on six cores is not shown, and with 20,000
it is missed. A proof is now 22% of a node's CPU; system calls are 25%, and most of the rest is `net/http` and
the scheduler. At 20,000 writes every page is hashed again at the start of each epoch.

## Working ahead of the seal

On three real machines of two cores, 50,000 proofs a second held with a p99 of 38 ms, and of 3 s with 20,000 writes
a second. We suspected the start of each epoch. One cure is to keep serving the old epoch while the new one warms,
but then a plain read could miss a write that was just acknowledged. Instead a replica guesses: a state computed
after the round at 72% of an epoch is probably the cut. A background job opens that state's slots that were read in
this epoch, and hashes their new pages. Openings are found by commitment and pages by digest, so a wrong guess
costs only time.

The first 8,192 reads after a seal took 30 us each without it and 17 us with it (`BenchmarkFullShard`, medians of
five). The job takes about 140 ms an epoch. On clusters the gain is small beside the noise. These pairs ran at the
same time on one machine with a load of 40 to 100, three nodes each with `--cores 2`:

| Reads a second | Writes a second | p99 without | p99 with |
|--:|--:|--:|--:|
| 9,000 | 1,000 | 181 ms | 134 ms |
| 15,000 | 1,000 | 56 ms | 46 ms |
| 25,000 | 1,000 | 154 ms | 114 ms |
| 15,000 | 20,000 | 159 ms | 190 ms |
| 15,000 | 20,000 | 78 ms | 45 ms |

Server CPU time was within 5% in four pairs, and 12% higher in the one that got worse. In five more pairs one cluster
or both were overrun, with no steady winner. We kept it for the benchmark and four pairs of five. It had not been
run at 50,000 a second then.

Overrun nodes in those runs refused next to nothing: the reads waited in the client. Counting refused reads as demand
would therefore not have brought mirrors.

## Reaching 10 ms

We stopped reading one p99 for a run, and printed one for every 100 ms, in rows of an epoch. Beside that went the
collector's log and the start and end of each job that works ahead. Each cause then had a shape. In order, all at
50,000 reads a second on six cores:

1. **The generator**, which was slower than the servers. [http.md](http.md) has that, and the servers' part of HTTP.
2. **Every holder kept the whole shard.** With 20,000 writes a second even 30,000 reads collapsed within 20 s, and a
   node spent 23% of its time hashing pages for readers and 15% reading their values. Routing by a key's hash would
   not help, since every page has keys of every hash. The client knows no page's fences, and a hot shard's keys may
   share any prefix. So it cuts a sample of its own reads into equal parts (`spread.go`). A holder then loads about
   1,365 pages an epoch, not 4,096, and the next run held 50,000 with those writes, at a p99 of 243 ms.
3. **The first two epochs**, with peaks of 400 to 700 ms. Whether to work ahead was decided at a notice, so a shard
   that had just turned hot met one more seal unprepared. Now its cache decides. What remains is the first 0.1 to
   0.4 s, while backups make their terms and every page is cold.
4. **The guess was wrong in about half of the epochs** at 20,000 writes. The last round filled two batches. The job took the
   first, and the second found it running. It also took 350 to 700 ms once bulk work had a low priority, and often
   ended after the seal. Now a newer batch stops the old job, the pages are divided among the cores, and it no longer
   yields after each one. It takes 40 to 320 ms.

Two things went. Values were kept page by page while a read from the store cost 36 us. We first moved that loading to
the background; then the store got down to one system call. Without the copy, the servers used 4% more CPU time (65.1
against 62.6 s) with the same tail by eye, so we removed it. And a page that is read once in an epoch is no longer
opened ahead, since under the registry load it will not be read again. That one is reasoning, not a measurement.

We did not try serving the old epoch until the new one is warm. A client that has just been acknowledged demands the
new one anyway.

Three nodes and three sealers on six cores, 60 s from a cold start, the generator on six others:

| Writes a second | Read p99 | Servers' cores used | The rest of the machine |
|--:|--:|--:|---|
| 1,000 | 12 ms | 3.9 | busy; before step 4, generator on five cores |
| 20,000 | 312 ms | 5.0 | the same |
| 1,000 | 3.1 ms | 2.3 | quieter |
| 20,000 | 6.1 and 4.8 ms | 3.2 and 2.9 | quieter |

Step 4 cannot explain the fall in CPU time. The same work seems to cost 70% more while other cores are busy, and
the last rows were not repeated in that state, so the margin at 20,000 writes is unknown.

With splits and mirrors allowed (five nodes, 40 s), p99 was 4.5 ms at 1,000 writes and **21 ms** at 20,000. There the
shard split during the run, and the first two five-second windows had 65 and 40 ms. A new half starts as cold as a shard
that has just turned hot, which is the likely cause. Nothing works ahead for it yet.

## Redirects

curl cannot recover from a redirect to a dead node, and the sealers learn of a death late. So a node probes
the holder's `/livez` before it redirects, and remembers the result for half a second. Each hop adds itself
to the query, which ends loops without any state. The Go client opts out and reads the list of holders.

At first holders were tried in random order. But a backup's first opening of a cold shard took 1.8 ms against
the primary's 40 us, so the primary now comes first unless the shard has mirrors.

## Writes

The first format answered a batch with one list of results. That lets one shard without a quorum hold back
every other write in the request, so results are streamed in frames.

A write that was refused or redirected before its body was read sometimes ended in a connection reset and no
reply. A test of an oversized value found it by failing once. The server now reads a publisher's body first.
