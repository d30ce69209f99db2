# A crowd's reads, and its credit

This follows [intake.md](intake.md). With 1,000 publishers and one write or read to a request, reads had a p99 of 84 to 99 ms on cores that were 55% busy, and a write cost nearly what it did in b9282241.

## Whose delay it is

We ran one more reader in a process of its own, beside the crowd. These are three runs of 22 s at 20,000 writes a second, with ten cores for the servers and eleven for the crowd, without AVX-512 IFMA.

| | Read p99, ms | The worst 2 s |
|---|---|---|
| The reader that is alone | 6, 6, 6 | 18, 15, 15 |
| The crowd's own | **79, 39, 43** | 157, 91, 109 |

The servers were 37 to 40% busy. **So the nodes keep the limit, and `bench` still reports a miss**, because its thousand clients share one process. Before the changes below, a smaller rig
had 23 ms beside 120.

Each of those clients checked the signatures of each new root, twice, within a few tenths of a second. That was 200 ms of CPU time an epoch for 500 clients. The clients of a process now share one check of
the same bytes under the same key. It helps a gateway with many credentials, and no server. It did not end the miss: on the small rig p99 was 87 and 120 ms before, and 97 after. There the load's cores are full
after each seal, with answers and requests for the root. On the large one we did not find the cause.

| Not built | Why not |
|---|---|
| A stream's frame carries the signed root | It would save each publisher a request an epoch, but streams would need a new version |
| `bench` runs a crowd in several processes | `--part` does that already |

## Credit

| Found | Changed | Alone, us of the nodes for a write |
|---|---|---|
| A node reviewed all accounts every 25 ms as soon as their *total* was half of one sender's level | It does so only if some sender holds a sixteenth of its level | From 17 of 212 to under 4 |
| After a restart the window was small, so every stream was near its limit, and got a frame every 25 ms. That slowed the batches, which kept the window small | A stream hears of a change under 32 KB only once in 0.5 ms for each stream that there is | Frames from 114 of 442 to 8 of 271 |

These are single profiles of 500 publishers and 4,000 writes a second on two cores. In the second row, the run before sealed 1,348 writes a second and refused the rest. The run after sealed 3,667, which is all.

## The result

Eight cores took 14,000 writes a second from 1,000 publishers, in turns, from the same client. The new build also has other work on the curve and the store.

| | Sealed for each CPU-second | Cores busy, % | The crowd's read p99, ms |
|---|---|---|---|
| b9282241 | 2,590; 2,698; 2,698 | 60, 57, 57 | 31, 30, 39 |
| eec4180e | 3,590; 3,658; 3,586 | 43, 42, 43 | 41, 41, 37 |

That is 1.39, 1.36 and 1.33 times, where 1.3 was wanted.
