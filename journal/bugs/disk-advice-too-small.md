# A node with the advised disk ran short, and with small values could not take its records
State: fixed
Kind: broken promise
Found by: [a benchmark](../dense.md#where-it-stands), in which nodes used 1.7 times their keys and values where 1.6 was advised

**How it showed.** Three nodes with `--memory 320MiB` and `--window 5` each held 2 million records with keys of 32 bytes. After a sorted load they took 8,000 overwrites a second for 90 s.
Each node's `data` was a tmpfs of the advised size, with the root log's 80 MiB. With ample room the run was 12,000 a second for 240 s. Each cell is one run.

| Values | Keys and values | Most used, with ample room | With the old advice | With the new |
|--:|--:|--:|---|---|
| 200 bytes | 443 MiB | 917 MiB | 1,015 MiB: short of room at times | 1,399 MiB: never short |
| 20 bytes | 99 MiB | 472 MiB | 445 MiB: **the load stopped at 1,967,413 records** | 861 MiB: never short |

**Cause.** The advice was a multiple of the keys and values, but a record costs about 70 bytes beside them. It also left out the room that a node keeps free: its pending rows, 64 MiB for folds, and the 96 MiB below which it is short.

**Fix.** The advice now counts what the store does. Tables hold up to an eighth of garbage, the log takes three fourteenths of them, and the pending rows want up to three twenty-eighths free, which is about 1.5 in all.
The fixed part is 500 MiB. For the first benchmark's 35 million records that gives 16.4 GB and the window's writes, where they used 15.6 GB with those.

**Cost.** The store is unchanged. With values of 200 bytes the advice is 1.95 times the keys and values.

**Test.** `TestTheAdvisedDiskHoldsTheRecordsAndEveryReserve` takes the figures from the manual, and runs a store of 40,000 records with its fixed part scaled down.
