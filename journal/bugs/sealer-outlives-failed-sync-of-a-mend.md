# A sealer went on after a failed fsync while it mended its old roots
State: fixed
Kind: broken promise
Found by: the simulation, with seed 3813 at 5608b81

**How it showed.** A sealer's reads had failed now and then, so it fetched an old root again. The sync of the file `roots/whole` then gave EIO, and the process went on (R13).

**Cause.** A mend forgives EIO, since a write into a bad sector fails as the read did. The same call also syncs the marker of what is durable, and that error was taken for a write's.

**Fix.** `Roots.Mend` marks a failed sync as `ErrSync`, which is never forgiven. The other places that forgive EIO either only read, or already tell a sync from a write.

**Test.** `TestFailedSyncOfAMendEndsTheProcess`.

**Cost.** None.
