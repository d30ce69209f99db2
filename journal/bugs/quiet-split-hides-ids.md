# The upper half of a quiet shard could not recall the request ids of its split
State: fixed
Kind: broken promise
Found by: reading the code

**How it showed.** In the simulation, with a window of 3 epochs, a shard had no write for over two minutes and then split. Its nodes restarted.
A write to the upper half with an id from just before the split was refused as `recovering` 60 epochs later, inside its two minutes (R7).

**Cause.** `NotesOf` gives a step's note for the keys that the shard held in the step before. That one was too old to stay for its own note, so it went
when the window passed the split, and its range with it. The split's note then counted for the lower half only.

**Fix.** The step before a split stays, without its rows, for as long as the split's note.

**Cost.** That step, and those that its page list builds on, stay up to two minutes longer.

**Test.** `TestAHalfOfAQuietShardRecallsTheIDsOfItsSplit`.
