# A fixed schedule of seals

The leader seals on every beat, and on the offbeat between two if a cut waits. Each shard closes one batch for each.
