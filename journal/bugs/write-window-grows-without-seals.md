# A node's window of writes grows while nothing is sealed
State: fixed
Kind: broken promise
Found by: a model that compared the fault tests with their earlier forms

**How it showed.** `TestANodeTakesLittleMoreWhileNothingIsSealed` had been eased by a tenth. With its first limit it failed on three seeds of three, by 0.4 to 4.4%.

**Cause.** Finished writes made no room while the seal was late, but the part of the window that follows the measured speed could still grow.

**Fix.** That part only shrinks until the next seal.

**Cost.** A node whose seals are late finds its full window later; not measured.

**Test.** The same, with its first limit.
