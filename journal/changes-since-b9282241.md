# Changes since b9282241, in full

[The changelog](../CHANGELOG.md) has the main ones, and the steps to upgrade.

## What is new

- **Transactions** write and check up to 128 keys in any shards, and appear in one root or in none: [`shardroot txn`](../docs/cli.md#txn), `Client.Commit` in Go,
  `publisher.commit` in TypeScript, and `POST /v1/txns`. `record` and `chaos` send them too.
- [**History**](../docs/history.md): under a prefix that opts in with `keep-history`, one proof shows every value that a key has had. See `history`, `get --as-of` and
  `watch --check-history`, also in Go and TypeScript. A config that lists such a prefix needs this release's clients.
- A TypeScript watcher can save its state and resume. The status page proves a key's history, and a listing by prefix.
- [**Archives**](../docs/archives.md) prove any epoch of the last 30 days, or of any retention, to released clients too. See `invite --archive`, `retain`,
  `archives`, `dev --archives`, and `--at TIME` for reads (`RootAt` in Go). Deleted values stay public for the retention. A watch skips only their gaps.
- **Roots resume with no operator** after a full stop from which some machines never return, and sealers can return from old or empty disks. A few nodes,
  the [keepers](../docs/protocol.md#the-sealers-log), record the end of the sealers' log, which costs a seal one more round trip.
- **Later releases can be [installed one machine at a time](../docs/upgrades.md)**, and rolled back until `upgrade finalize`. `version`, `members`, `upgrade status` and
  the metric `shardroot_build_info` show what runs.
- A Dockerfile and a [Helm chart](../docs/kubernetes.md), which have been tested only without a container engine.
- A node that restarts while no sealer is up [serves reads](../docs/protocol.md#without-sealers), also from an old or empty disk.
- `invite --sealer` [adds a sealer](../docs/membership.md#add-sealers) to a running registry. Released clients follow.
- **Bulk deletes:** [`delete --prefix`](../docs/cli.md#put-and-delete), `DeleteRange` in Go and `deleteRange` in TypeScript, which keep to the credential's rate. `import` deletes too, and takes what `watch --json` prints.
- `watch --initial` first prints the present records. A watch saves only its changes, and no longer holds a step's values in memory.
- TypeScript's `Client.create` takes reader.json, `demo` takes `--port`, and `get --keys-from` skips blank lines. `issue` refuses a credential of over 60 KiB.
- Clients [appeal](../docs/protocol.md#rules) a write or a transaction that is about to fail to the backups, which can take 24 s more. A primary that still ignores it is replaced.
- [**Small, idle shards merge**](../docs/scaling-out.md#merges), and splits use their numbers again. See `init --no-merges`, `merges` and `absorbed_shards` in `status --json`, and the metric
  `shardroot_cluster_absorbed_shards`. A registry that an earlier release created needs `allow-merges`.
- [A C library and a Python package](../docs/other-languages.md) fetch and check proofs.
- `init`, `dev` and `ceremony contribute` take `--shard-numbers`, for a registry that will [grow far beyond its first shards](../docs/sizing.md#shards).
- `bench` has `--load transactions` and `--reads-per-write`, and its scripts have [four more shapes](../docs/benchmarking.md#shapes).
  `scripts/peak.sh` finds the highest rate within the service limits.

## What is faster

Proofs and roots are the same as before.

- Writes take less CPU, also when many publishers each send one at a time. Reads that come alone, and a hot shard's first proofs, cost less too.
- A shard that turns hot is quick from its first second, and its reads may borrow the machine's cores beyond `--cores`. Ready mirrors no longer slow down while others copy.
- A large hot shard usually gets its mirrors [in one wave](one-wave.md), since Go clients whose reads wait report their rate with `POST /v1/demand`. Mirrors outlast a full stop.
- A registry under load [recovers sooner from a power cut](recovery-under-load.md), and a returning node is no longer sent whole shards by a new copy.
- A node with memory to spare [takes large values faster](dense-memory.md#large-values), by holding up to twice as many unsealed writes. Ranges of such values are quicker too.
- Reads of a shard with many mirrors avoid one that stalls. Sealers of thousands of shards no longer stall on requests about past epochs.
- A crowd of publishers that is short of credit no longer overloads a node.
- A node with memory to spare keeps tables for its busy shards, about 5 KB for each page that it holds. They take a quarter to a third off moving commitments, and go before any cache shrinks.
- Reads stay quick on busier cores. Shards that fill up together take turns to split, and no longer stall their nodes.
- A node whose records do not fit in memory [keeps the pages that it leads](../docs/store.md#memory), and as a backup [no longer reads its disk for each write](../docs/protocol.md#aids).
  Such a write sends about 0.9 KB more between nodes.
- On a disk with room to spare, that node writes a third as much or less. It takes a third to two thirds more room for that, which it gives back as the disk fills.
- Clients read from the nearest copy, and a first read takes fewer round trips. Any number of reads may be started at once.
- A bulk load [no longer delays](../docs/protocol.md#overload) lighter publishers, and readers are slowed only when they starve writes of CPU time.
- A node that has restarted or taken over shards prepares them while it is idle, ahead of the first load.
- Nodes that are short of memory collect less garbage and read fewer values from the disk. Names as keys, and hashing without AVX-512, cost less.

## What behaves differently

- [Repair goes by each shard's risk](../docs/scaling-out.md#repair). A last copy is copied at once, and a shard that lacks a member starts a new copy within 30 s.
  `--replace-after` now only says when a silent node is given up. Nodes that fail together are awaited for 15 minutes, not an hour.
- Shards [split](../docs/scaling-out.md) by their bytes too, a node behind a thin link gives up replicas, and no move fills a node's disk or memory.
  A hot shard gets mirrors as soon as its members are busy, and fewer machines copy it at once.
- A node whose disk fails reads waits for 4 minutes, and then [sets its store aside](../docs/store.md#reads-that-fail) and repairs itself. It loses nothing if the reads come back.
- A node that is starting or very busy [puts its batches first](../docs/protocol.md#overload). It slows the copies that nobody waits for, and may refuse reads of older epochs as `overloaded`.
- A node that is about half busy [acknowledges 0.25 s later](peak.md#results), so that fewer writes miss their seal. One with over 64 streams spreads a seal's answers over up to 0.4 s.
- Each notice [bounds the registry's time on both sides](bugs/late-notice-after-roots-step-back.md), so a node that was paused, or whose sealers' clocks were set back, judges a credential's expiry rightly.
- Nodes may use more of `--memory` for cached pages, which Go's heap metrics no longer count. They also have the kernel [free the unused parts of huge pages](memory.md#what-the-kernel-does-not-count).
- `status` counts the shards at risk, and has the new words `lagging` and `no_room`. If sealing has stopped, it says
  [what that waits for](../docs/faults.md#when-the-sealers-do-not-resume), and exits with 1. `drain` names what holds it up.
- Idle connections stay open for 16 minutes, which is longer than load balancers keep them. An overlong URL gets 414, a 405 has `Allow`,
  and a client that half-closes its connection still gets an answer that comes within 7 s.
- A node logs it, and has a metric, if the kernel will not take its reads in batches. A program from `go install` gets the same timer slack as a release's.
- `witness relay` serves [the root log under one key](../docs/monitoring.md#the-root-log-as-tiles), for tools that cannot take several.
- Clients send a `User-Agent`, and repeat a request on a new connection if a kept one stays silent.
