# What keepers, typed batches and transactions cost a plain write

Four changes since b9282241 lie on the path of a plain write: each entry of the sealers' log waits for its [keepers](keepers.md), sealers
[sign their notices](reads-without-sealers.md), batches have typed actions, and every round looks for parts of [transactions](transactions.md).
None was meant to gain speed. The question was whether they lose any.

One machine of 32 cores (AMD EPYC) ran nothing else. The two commits took turns, three runs each with new keys, and `bench` checked every answer:

    SHARDS=1024 RECORDS=2500000 RATES=50000 DURATION=40s scripts/bench.sh plain

| | b9282241 | b0f37acf |
|---|---|---|
| Sealed writes for each CPU-second | 4,033, 4,165, 4,224 | 4,125, 4,226, 4,143 |
| Acknowledgement p99, ms | 2,423, 2,448, 2,423 | 2,448, 2,448, 2,448 |
| Read p99, ms | 7.3, 6.6, 6.6 | 7.1, 7.0, 6.6 |
| Range p99, ms | 13.1, 11.1, 11.4 | 11.6, 11.5, 11.0 |

Both sealed 44,000 a second, and nothing was refused or wrong. The medians differ by 0.5%, well inside the range of either. The changes were
not timed apart. On one machine the keepers' round trip costs almost nothing, so this says nothing of distant sites. Commit b0f37acf has no archives yet.
