# A log that was deleted on every running member lost their shards, though each had it open
State: fixed
Kind: lost data
Found by: reading the code

**How it showed.** The newest `*.rows` file was deleted on all three nodes. Each [noticed at its next sync](running-node-misses-deleted-files.md) and exited, which closed the last copy. The shard never came back.

**Fix.** Before it exits, the node writes the file anew from its descriptor, if the name is free and the folder is still its own. The next start finds it like any other.

That saves only the one file whose sync notices. A table that is deleted on every member is still lost, as is a file that was overwritten.

**Cost.** None until it happens.

**Test.** `TestADeletedFileIsPutBackBeforeTheWritingEnds` and `TestALogThatIsDeletedOnEveryMemberIsPutBack`.
