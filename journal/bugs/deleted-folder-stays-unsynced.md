# The deletion of the last folder that was set aside could stay unsynced
State: fixed
Kind: broken promise
Found by: a model that ran new seeds of the simulation
Test: `TestAStartMakesTheDeletionOfAFolderDurable`

**How it showed.** With seed 4101507 of `TestBadSectorsAmidChurnLoseNothing` on 19cbca4c, a folder's files were still in the durable image of a disk seven minutes after the node had deleted them. Nothing was lost. A power cut would have brought the folder back until the next start.

**Cause.** The node had ended at the failed fsync. A start synced the parent folder only if that listed something.

**Fix.** A start syncs it whenever it exists. With that change alone, the seed passes on 19cbca4c.
The first guess was that a start had failed to delete the folder. Retrying that changed nothing, and was dropped.

**Cost.** One fsync at each start of a node that has ever set its store aside.
