# Failover and faults

## Failover times

The longest time between two roots, and the time until every probed shard has acknowledged a write sent after
the fault. Without a fault each is about 2 s. A crash closes connections; a machine that dies only falls silent.

| What stops | Root gap: crash | silence | Writable: crash | silence |
|---|--:|--:|--:|--:|
| A node | 2.0 s | 2.0 s | 1.6 s | 4.3 s |
| A node and a sealer that does not lead | 2.0 s | 2.0 s | 1.7 s | 4.6 s |
| The leading sealer | 2.0 s | 2.1 s | 2.5 s | 2.9 s |
| A node and the leading sealer | 2.0 s | 2.0 s | 2.5 s | 3.6 s |

Each is the worst of three, at a random moment of an epoch, from `go test ./internal/testing/chaos -run xxx -bench Failover
-benchtime 3x -timeout 30m`: 6 nodes and 5 sealers of 2 cores each, 1,024 shards, and the registry load at 5,000
writes a second, which is well below that cluster's peak. All shared 6 cores of an AMD EPYC, at commit `8627fbd`.
Three tries can miss the worst moment: a leading sealer that falls silent just before a seal delays that root.

## What happens

**Whole again** runs from the end of a fault until every process is ready, every shard has three replicas, and 16
shards have each acknowledged a write. It gives the median and the worst of the [30-minute run](#the-30-minute-run),
in which a node holds 2,048 replicas on 2 cores.

| Fault | What happens | Whole again |
|---|---|--:|
| A node crashes | Its shards get new primaries. Writes in doubt are sent again under their ids. After the restart it serves each shard once it has recomputed the commitment. | 5 / 6 s |
| A node crashes again and again | The same, also in the middle of a repair. | 5 / 5 s |
| A node pauses | After 1.5 s its primaries move. On waking it acknowledges nothing unsealed, and its reads name their true epoch. | 3 / 5 s |
| A node is cut off from nodes or sealers, one way or both | The same. It refuses writes, and serves the epochs that it has. | 5 / 6 s |
| The network splits, or loses some links | Roots continue on a side with most sealers, and so do the shards with two members there. The others refuse writes. | 4 / 5 s |
| Two members of a shard are down | The shard refuses writes with `no_quorum` and keeps its commitment. The third serves proofs. Roots continue. | 8 / 8 s |
| A node returns with an empty disk | It fetches its key slices and pages, and checks them against the sealed commitments. It cannot prove earlier epochs. | 12 / 18 s |
| A node returns with an old disk | It fetches the pages that differ. | 5 / 6 s |
| The same, while one member is down and the other lags | Those two take no writes until the member with the sealed cut returns. Likewise for sealers. | 6 / 11 s |
| A node's files are damaged or missing | The start, a read or the scrub finds it, and peers supply what was lost. | 6 / 9 s |
| A node is lost for good | Its replicas are made anew on other nodes: see [scaling.md](scaling.md). | 40 / 45 s |
| A sealer crashes, pauses or is cut off | If it led, another does. Its nodes report to another. | 2 / 13 s |
| A sealer returns with an empty, old or damaged disk | It catches up before it votes or signs. | 5 / 11 s |
| Most sealers are down | No root is sealed. Reads continue. Writes wait, and after 8 s new ones are refused. | 5 / 11 s |
| Two processes run from copies of one disk | Only the later start counts, and one of the two exits. | 5 / 8 s |
| Everything stops at once | Roots resume with all of three sealers, or four of five. | 7 / 18 s |
| Overload | Nodes refuse writes with `overloaded` and stay within their memory budget. | 3 / 7 s |

## Faults under a real load

The load of `chaos` is too light to cause compactions, evictions or mirrors. Give it a folder, and run `bench`,
which also checks every answer, beside it:

```sh
shardroot chaos --dir run --duration 10m --patience 4m --slots 256 --page-records 16 --memory 256MiB &
sleep 10
shardroot --config run/client.json bench --records 200000 --value-bytes 600 --rate 2000 --duration 8m --patience 2m
```

Recovery needs spare processor time and memory. With `--seed 9105` and the least `--memory`, 128 MiB, which is far
less than [they need](../../docs/sizing.md#memory), under 3,000 appends a second for four minutes on three cores, nodes took up
to 50 s to be whole. One peaked at 135 MiB, 5% over its budget. No answer was wrong.

## The 30-minute run

```sh
shardroot chaos --dir run --duration 30m --seed 1 --shards 8192 --slots 16 --page-records 3 --nodes 12 --sealers 5 \
    --epoch-interval 2s --cores 2 --memory 1GiB --patience 5m --mirror-reads 50 &
# Once it has printed its first fault:
shardroot --config run/client.json bench --load hot-shard --prefix hot/ --records 100 --rate 1500 --write-rate 2 \
    --duration 28m --patience 2m --verify 0.25
```

At commit `8627fbd`, on 12 cores of an AMD EPYC for the cluster and its clients, that had **no violation**.

| | |
|---|---|
| Faults | 154, and each of the 27 kinds at least five times |
| Changes meanwhile | 154 splits, and 19,196 replicas or mirrors on new nodes. A mirror began to serve 674 times |
| Recorded writes | 275,242 acknowledged, 4,617 refused, and 127 that stayed unknown |
| Checked | 1,274,550 proofs, 880 roots and 185 sums of all commitments. At the end every shard was recomputed from its records |
| Longest waits | 12 s for a root and 22 s for an acknowledgement. Some faults stop most sealers, or everything |
| The hot shard | No wrong answer in 2.5 million reads, of which a quarter were verified. Another 44,399 failed, nearly all at nodes that had just started |

[The design journal](../final-check.md#the-third-check) has runs with faults aimed at mirrors, moves and starved nodes.
