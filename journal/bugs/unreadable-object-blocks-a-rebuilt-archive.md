# One object that the server could not read cost a rebuilt archive the later epochs of its volume
State: fixed
Kind: hang
Found by: a tester (a model), on real processes
Test: `TestARebuiltArchiveGoesOnBeyondAnObjectThatCannotBeRead`

**How it showed.** An only archive lost its disk, and its server ended each read of one segment early. The epochs after that one were still refused 100 s later, though their own objects were sound.

**Cause.** Every short read passed for an outage of the bucket, for which the copy waits without a limit.

**Fix.** Such an object is [told from an outage](../failed-requests.md), and the copy bridges it as it does a damaged one.
