# Repeating the manual's start loop made sealers forget a replacement, so no root came after the next full stop
State: fixed
Kind: hang
Found by: an independent tester of membership

**How it showed.** The founders refused the successor of a replaced sealer, and waited for it.

**Cause.** The manual's `tar` line put back the first `process.json`, where the new seat had been saved. A starting sealer learns that from its log only once it is admitted.

**Fix.** [The same](start-loop-destroys-successors.md): the line now skips files that exist. A script with the old line can still do this, and `--lost` gets past it.

**Test.** As there. The tester's script, which takes its flags from the manual, now passes, and so does its control.

**Cost.** None.
