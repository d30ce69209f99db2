# A second of failed reads on every replica lost the request ids of the last cut
State: fixed
Kind: broken promise
Found by: the simulation, seeds 8392, 10952 and 11238

**How it showed.** Reads failed for a moment on all three nodes of a shard, and no byte was harmed. Writes with earlier ids were then refused as `recovering`,
and after 10 s ended `unknown` with `id_too_old`, well inside their two minutes (R7). Nothing was applied twice.

**Cause.** Each node repaired the shard to the batch that it already had. `Rebuild.Finish` writes that step anew, and takes over the old record's note only if it can read it.
It could not, no peer could read its own either, and the old record was let go. A `Backfill` of a stored step did the same.
Seed 10952 first failed at 6a2fb36a, but the loss comes before any split, and 4e21f80 has the same code.

**Fix.** A record that a repair replaces unread stays for its note until those ids expire, across a restart too. `NotesOf` reads it apart from the other steps.
To fail the repair instead would let one bad sector hold a replica back.

**Cost.** Its segment of the log of steps is deleted that much later.

**Test.** `TestAStepThatIsMendedUnreadKeepsItsNote`.
