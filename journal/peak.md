# Keeping acknowledgements in time on full cores

This follows [tails.md](tails.md) and [late-batches.md](late-batches.md).

## The problem

On six cores, acknowledgements broke their 3 s while a fifth of the CPU time was unused. We logged each node's queues, window and CPU time ten times a second, and each late read.
