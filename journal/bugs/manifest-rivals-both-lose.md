# Two rivals who published the same release could both exit with 7, and publish nothing
State: fixed
Kind: broken promise
Found by: an independent tester of the Go client and the command line

**How it showed.** In 8 of 8 rounds of the manual's recipe, run twice at once with one file.

**Cause.** Each import superseded some of the other's lines, and counted its own as lost though the value was the same.

**Fix.** A superseded line is read at its epoch, and counts as sealed if the proof shows its value. With another value, or no proof, it stays superseded.

**Test.** `TestASupersededRecordIsSealedIfAProofShowsItsValue`. In 8 rounds one rival now wins, and the other exits with 4.

**Cost.** One proof for each superseded line.
