# A first block of an earlier registry keeps a sealer or a node from starting
State: fixed
Kind: broken promise
Found by: an independent tester of the WAL's stamps

**How it showed.** The first block of a stopped sealer's `data/raft/log` was given that of an earlier registry's, as a lost write on a reused disk leaves. At every start the sealer logged that its log was
damaged and that it would catch up, and then stopped with `the shards do not add up to the root; are the deed keys this registry's?`, which blames other files. A node with such a block in one file of
its store stopped with `written by a later release, or for another registry`. With noise in those blocks both caught up, as [the manual](../../docs/faults.md) says of a damaged disk.

**Cause.** A sealer kept the frames before the break in its log, and restored their snapshot without asking whose it was. The node's refusal is meant for a folder of another registry, but
it was decided on one block of one file. It is what [an earlier fix](misplaced-block-stops-the-start.md) left.

**Fix.** A sealer's log whose snapshot names another registry counts as damaged from its first byte, [unless it is whole](sealer-replaces-another-registrys-log.md). A store is refused only if more of its files have another registry's label than its own.
One label of another format still stops the start.

**Cost.** A sealer decodes its snapshot twice at a start. A few whole files of another registry in a store are now repaired as damage, and no longer refused.

**Test.** `TestALogThatStartsAsAnotherRegistrysIsDamaged` and `TestOneLabelOfAnotherRegistryIsDamage`. The tester's script passes.
