# Whether service comes back while the load lasts

A registry that bore a load easily could be pushed into a state that it never left, by [transactions](turns.md) or by [failovers](succession.md). No benchmark pulled a trigger under a real load, so only the full size had shown it.
`scripts/recovery.sh` does, with the [loads and triggers of the manual](../docs/benchmarking.md#recovery).

## Choices

- **`bench` is the load,** since it compares every read with the acknowledged writes. `chaos` checks more promises, but its load is light.
- **Each cell has a new cluster,** so no trigger inherits a ban or a low limit from another.
- **The plain writes have publishers of their own.** The mixed load is thus the hard case, in which transactions [get no earlier round](turns.md#what-else-kept-a-backlog-alive).
- **The simulation has the same table,** as `TestServiceComesBackWhileTheLoadLasts`. Only links limit its nodes, and its loads are not set by a peak, so it finds a state that lasts and not one that drains slowly.
