# The command ready waited ten minutes for a sealer that had been replaced
State: fixed
Kind: hang
Found by: a tester (a model)
Test: `TestReadySaysThatASealerWasReplaced`

**How it showed.** A machine whose sealer had been replaced got a new disk and its first folder. The old sealer stopped for good within seconds. `ready` said nothing for its whole timeout, and then blamed a refused connection.

**Cause.** Only the service's log said why the process had stopped.

**Fix.** A process that finds that it was removed or replaced leaves the file `expelled` in its folder. If such a process does not answer, `ready` fails at once, and says to delete that folder.
