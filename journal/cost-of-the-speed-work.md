# What the work on speed cost

A tester (a model) checked whether the changes since d1e90294 made anything worse than the release, 17d23150. **The peak and a write's CPU time are the same, within the noise.** Two [doubts](#doubts) remain.

## Method

Each series had a machine of 32 cores without AVX-512, and ran several clusters at once, on separate cores and one disk. Each program had its own client. No checked answer was wrong.
A cell has the three runs in order. Runs had a time limit, and a dash marks a round that was not reached.

- **Series A** ran the release and fdac5ad8 in turns, for 104 s each. In the first turn the machine waited for its host for 296 CPU-seconds with the release and 44 with fdac5ad8, and later for 7 at most.
- **Series B** ran the release and f727556d at the same time, for 212 s. The machine waited for 46, 1 and 4 CPU-seconds.

`scripts/bench.sh six-core --verify 0.05` had rounds of 12 s, at rates a tenth apart that were dealt to two clusters. `scripts/kinds.sh` had two cores and rounds of 8 s, at rates about a fifth apart.
Its peak is the highest rate with at most 1% of the acknowledgements late and none refused, even if a lower rate missed. `scripts/small-nodes.sh` had 60 nodes.

## Figures

| Series A | The release | fdac5ad8 |
|---|---|---|
| Six cores: the peak, in sealed writes a second | -; 43,400; 52,200 | 43,300; 43,300; 52,100 |
| Us for a write, at 44,000 offered | -; 125; 113 | 128; 121; 120 |
| The same at 48,500 | -; 118; 109 | 122; 132; 110 |
| The same at 58,700 | -; 133; 109 | 123; 118; 111 |
| Two cores: the peak of plain writes, in thousands of keys a second | 20; 36; 43 | 25; 30; 43 |
| Of kept history | Under 14; 14; 24 | At least 24; 29; 24 |
| As a share of plain | Under 0.7; 0.39; 0.56 | At least 0.96; 0.97; 0.56 |
| Of transactions of four keys | 10; 10; 15 | 10; 12; 10 |
| As a share of plain | 0.50; 0.28; 0.35 | 0.40; 0.40; **0.23** |
| An idle node after a rest of 35 s: ms of CPU a second | -; 1.40; 1.29 | **1.86**; 1.35; **1.72** |

| Series B | The release | f727556d |
|---|---|---|
| The peak of transactions, in thousands of keys a second | 12; 12; 12 | 12; at least 15; 12 |
| Us for a key: transactions at 10,000 | 155; 105; 122 | 151; 115; 123 |
| Kept history at 24,000, which all runs kept up with | 73; 72; 81 | 79; 74; 69 |
| Plain writes at 25,000 | 57; 68; 61 | 58; 65; - |
| An idle node after 45 s: ms of CPU a second | 1.20; 1.17; 1.16 | 1.18; 1.21; 1.20 |
| After 120 s | 0.95; 0.97; 1.03 | 0.97; 0.93; 0.99 |

## Doubts

- **Single rounds of kept history are late more often.** The worst round up to 24,000 a second had 25, 9, 27, 11, 0 and 0.1% late in the six runs. The release had 38 (on the stalled host), 5, 0.1, 2, 0.1 and 0.1%.
  Each time a higher rate then passed, so the cores were not the limit. One round of plain writes did the same, with 8%. We did not look for the cause.
- **Idle nodes woke 20 times a second in two runs of series A,** and not 11. They also had five times the fsyncs, and 19 to 21 MiB in place of 13. They may not have come to rest yet. Series B rested longer and did not show it.

## At the limits

Four testers' scripts ran beside series B, on f727556d alone.

| Case | Three runs | Verdict |
|---|---|---|
| Eight nodes on two cores get three times their load: sealed in the last 30 s, as a share of the rate before | 1.21; 1.19; 1.23 | Passes |
| A node with an empty disk copies a shard with scarce epochs: bytes that two nodes read, in shards | 5.1; 3.7; 5.2 | Passes the script's bound of 10. The target is 2 |
| A sealer's log syncs slowly: a read's longest wait for an epoch, in seconds | 0.41; 0.38; 0.33 | Passes |
| Three nodes on two cores get three times their peak: sealed, as a share of the peak | 1.11; 0.87; 0.89 | **Fails,** as was known |
| Meanwhile, the reads that failed | 52%; 60%; 66% | |

## Earlier losses and wrong answers

The 89 scripts of the worst fixed bugs ran on fdac5ad8, six at once on four crowded cores, and 86 passed. The other three ran again on f727556d and on d1e90294.

- A flood of range reads starved other writes in that run. Alone it passed three times with each program.
- The replacement of three sealers failed in its set-up. It then passed once with each program.
- The script in which an archive's volume loses a table fails with both programs, with the same error.
