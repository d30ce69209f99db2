# An epoch that was refused for damage was not reported as a gap
State: fixed
Kind: broken promise
Found by: a developer (a model), [on real processes](../unexplained-failures.md)
Test: `TestAnEpochThatIsRefusedForDamageIsReportedAsAGap`

**How it showed.** An only archive had lost its index, and one object was cut short. It refused that epoch, and `archives` showed a damaged volume and no gaps.

**Cause.** A damaged volume's epochs were reported by its objects' names.

**Fix.** An epoch counts as partial, and so as a gap, once every source has failed one of its shards for no reason that may pass. On real processes the lost epoch showed as a gap after 44 to 60 s, and the ten that followed it about 50 s later. That is kept in memory, so after a restart the gap shows once the copy has tried again.
