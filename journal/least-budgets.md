# Each role at its least budget, with 8,192 shards

In a container, a process that passes its budget is ended. No role had been run for long with thousands of shards and as little memory as it accepts.

## The load

    shardroot dev --nodes 6 --archives 1 --shards 8192 --shard-numbers 8192 --slots 8 --no-merges --cores 1

The ten processes were then started again, each with its role's budget. A node holds 4,096 replicas. They and all clients shared three cores of a busy machine, and the data was in a tmpfs.
Peaks are the kernel's `VmHWM`, of a program built with cgo.

| Part | What was sent |
|---|---|
| Writes and reads | `bench --load steady --records 50000 --preload-rate 3000` |
| Transactions | `bench --load transactions --records 1000 --prefix txn/` |
| History | Ten writes a second by `import`, to 2,000 keys under a kept prefix |
| Floods, about every five minutes | For 30 s, 256 connections each to one node and to the archive, for random keys at any of the last 60 epochs |
| Repairs, as often | One node is killed and emptied. Two minutes later a sealer or the archive is killed and started |

## Short runs

These had 500 plain writes a second and 80 in transactions, for about six minutes. The host took about half of the processor's time, so roots stalled and most writes failed. That makes them tests of overload.

| Peak of budget, MiB | Nodes | Sealers | Archive |
|---|---|---|---|
| At c0919c51 | 337 of 240 | 402 of 208 | 1,509 of 128 |
| With the fixes for [sealers](bugs/sealer-backlog-passes-memory.md), [archives](bugs/flooded-archive-passes-memory.md) and [batches](bugs/overload-passes-the-least-budget.md) | 279 of 240 | 255 of 256 | 204 of 256 |

## The long run

It had half of those rates, and also the fixes for stored epochs and the map. Nodes had 224 MiB, which by calculation is the least with which they take puts. Sealers and the archive had 256, the least with which they start.

| Peak so far, MiB | Minute | Nodes | Sealers | Archive | Plain writes sealed a second, of about 220 |
|---|--:|--:|--:|--:|--:|
| Load alone | 3 | 209 | 240 | 171 | 220 |
| After a flood | 4 | 224 | 246 | 214 | 125 to 216 |
| While a node is repaired | 6 | 232 | 255 | 214 | 130 to 230 |
| After a second flood and repair | 14 | 252 | 281 | 216 | Under 35 |

Three cores never finished the first repair, and from then on roots came about every 20 s. We stopped the run there. **So 30 minutes within the least budgets are not shown.**
[What passed them](bugs/overload-passes-the-least-budget.md) was fixed later.

## At the default budget

One run of 20 minutes on 41713b8b had the load above, with 500 plain writes a second and 80 in transactions. It had four floods, four emptied nodes, and a restart of each sealer and of the archive.
All shared nine cores of a busy machine, on which `dev` gave each process 7,164 MiB.

| Peak so far, MiB of 7,164 | Minute | Nodes | Sealers | Archive |
|---|--:|--:|--:|--:|
| Load alone | 1 | 473 | 495 | 319 |
| After one flood, repair and restart | 5 | 1,123 | 715 | 463 |
| After two | 10 | 1,523 | 803 | 536 |
| After three | 15 | 1,710 | 896 | 656 |
| After four | 20 | 1,767 | 896 | 656 |

Each new peak of the nodes came in a flood, on the flooded node. The archive refused about two in five of a flood's reads as overloaded. Each repair took at most a minute.
`bench` had 548,541 plain writes sealed, 0.1% of them late, and 94,400 in transactions, 2.1% late. It found no refusal, unknown outcome or wrong answer. The floods' proofs were not checked.

No process used more than a quarter of its budget, so this run tests none of the limits. The nodes' peak was still rising, and 30 minutes were not run.

## One account for all memory

That [came later](one-account.md). No cause that we found was a consumer which lacked a share. Each was a wrong size, a reference that kept something larger, or work outside any turn, and an account would have been told the same wrong sizes.
