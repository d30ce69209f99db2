# `ready` passed on an emptied archive the moment that the other one returned
State: fixed
Kind: lost data
Found by: a tester (a model) who tried the operator's tools
Test: `TestTheNextMachineGoesOnlyIfNoDutyNeedsIt`

**How it showed.** One of two archives got a new disk while the other was down. `ready` waited, and passed within a second of the other's start,
before any past was copied. The other then got its new disk, and the past was gone.

**Cause.** The sealers objected only while an archive was down, and left the rest to the archive's own word. That word was from before the other's return.

**Fix.** The sealers object while an epoch is on only one archive, and another can copy it. At first they also waited for epochs that no archive could give,
as a second tester showed: those from before a wider archive joined, and those of a damaged one. For a damaged source they go by the copier's own word, as before.

**Cost.** While a second archive copies the past, `ready` waits on other machines too, and says why.
