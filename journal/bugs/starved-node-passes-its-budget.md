# A node that was flooded by strangers, and starved of CPU, passed its memory budget by 3 MiB
State: not reproduced
Kind: broken promise
Found by: CI, beside a long run of the simulation

**How it showed.** `TestStalledStrangersTakeNeitherMemoryNorRoomFromOthers` failed once on 6fc14652, with a peak of 259 MiB against a budget of 256.
The machine's load average was up to 165, on 32 cores.

**Tries.** The same test ran on that commit and on b9282241, side by side. These are the flooded node's peaks, in MiB.

| | b9282241 | 6fc14652 |
|---|---|---|
| Nine runs each, at a load of about 60 | 229 to 243 | 230 to 235 |
| Six runs each, on eight cores with 40 busy loops | 230 to 252 | 241 to 252 |

So it is not new, and the peak rises with starvation. No try passed the budget.

**Likely cause.** Go's memory limit is soft, and a collector that gets little CPU falls behind the flood's garbage. The budget leaves a sixteenth for that
(`overshootShare`). A wider margin would only move the point at which it fails; a cure would slow the intake of connections while the heap is over the limit.
That is not built, and the test is unchanged.

**Seen once more.** In [the rehearsal on 20 nodes](../full-size.md#the-load), one node's resident memory passed its budget of 3 GiB by 7%. That had [another cause](../memory.md#what-the-runtime-does-not-see).

**Less garbage.** The peak comes from the crowd that asks for replies of 1 MiB and reads none. When the port refused such a reply, its two buffers
were dropped. They now go back to the stock, and the test takes about 40 collections in place of 90. In twelve runs each, side by side on four cores with
14 busy loops, the peaks were 231 to 251 MiB before and 218 to 230 MiB after. The limit is still soft.

Two later runs of the test, on four cores that a linter also used, peaked at 221 and 224 MiB.
