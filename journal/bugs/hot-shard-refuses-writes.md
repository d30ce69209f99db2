# Anonymous reads of a hot shard got 11 to 35% of its writes refused
State: not reproduced
Kind: broken promise
Found by: [a benchmark](../hot-shard.md), with six cores for a whole cluster and four clients

**What was tried.** The same shape on a quiet machine of 32 cores, with one client, three times each on 4e21f80 and 6d955ef:

    SERVER_CORES=0-5 LOAD_CORES=8-31 SEALERS=3 RATES=100000 DURATION=15s scripts/bench.sh hot-shard --write-rate 20000

`bench` gives up a write that has had no credit for 2 s, and calls it refused, so each run was repeated with a client that never gives up.
No write was refused in any of the twelve runs. They served 89,000 to 98,000 reads a second, and the client gave up the rest. Acknowledgements took 2.8 to 3.4 s at p99, and 5.2 s once.

That one run was with the patient client. A wait so long is about what `bench` would have called a refusal, so its limit remains the likeliest cause. Longer runs and slower cores were not tried.

Later, `scripts/turning-hot.sh` sent 50,000 reads and 1,000 writes a second to one-core members, in six cases with each of two programs, and [no write was refused](../stalling-caches.md#on-a-quiet-machine) there either.
But with 200 clients and members at 30% of a core, one run of two had 117 of 10,000 refused. That is counted with [the crowd](hot-shard-starts-cold.md).
