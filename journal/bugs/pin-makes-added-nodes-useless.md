# With a pin, added nodes do not end `memory_full`
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestAFormerHolderGoesOnceTheMembersHaveItsPin`, `TestAPinFromBeforeASplitOutlivesAllItsFirstHolders`, `TestAnOutgrownNodeGetsItsMemoryBackDuringAHold`

**How it showed.** Three nodes had outgrown their memory, and one epoch was pinned. A fourth joined and took 11 replicas. All puts were refused for the 85 s watched, and sealed 3 s after `unpin`. bcc03b26 does the same.

**Cause.** The ledger released a former holder only once no pin was older than its leaving, however many members had copied that pin. So the node went on counting the shard against its memory.

**Fix.** The leader releases it once every member says that it has each such pin, so the pin keeps three copies. Members answer for all the keys that the shard had at the pinned epoch, so splits and merges need no rule of their own.
Entries of format 5 still replay by the old rule.

**Cost.** A member that is down, or too small for the pin, keeps the former holder waiting.
