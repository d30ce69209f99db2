# Why reads were late on idle machines

## The problem

At the full size, with 246 one-core nodes that were 40% idle, 17% of the reads took over 25 ms. [That run](where-the-time-goes.md#after-them) did not find the cause.
