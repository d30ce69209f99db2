# A watch stopped for good before a pinned epoch that no node had any more
State: fixed
Kind: hang
Found by: an independent tester of the clients

**How it showed.** After each node's disk had been replaced, a resumed watch printed `not_held` each second, though every later epoch was provable.

**Cause.** `Watcher.Next` skipped ahead only on `outside_window`.

**Fix.** It also does once no node has held the next epoch while three more were sealed. Skipping at once could pass over a step that a stale map
had hidden for a moment. Ten epochs were tried first, and made every such resume wait for over 25 s.

**Test.** `TestWatchWaitsAtItsStartAndPassesAnEpochThatNoNodeHolds`. In the first case the watch now prints the newest value.

**Cost.** None.
