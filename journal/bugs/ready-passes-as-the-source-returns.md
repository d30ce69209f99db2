# `ready` passed on an emptied archive the moment that the other one returned
State: fixed
Kind: lost data
Found by: a tester (a model) who tried the operator's tools
Test: `TestTheNextMachineGoesOnlyIfNoDutyNeedsIt`, `TestAnArchiveIsNoLongerReadyOnceItHearsOfASource`, `TestAnArchiveIsASourceUntilItHasAnswered`, `TestTheFillerFindsASoundEpochAmongLostOnes`

**How it showed.** One of two archives got a new disk while the other was down. `ready` waited, and passed within a second of the other's start,
before any past was copied. The other then got its new disk, and the past was gone.

**Cause.** The sealers objected only while an archive was down, and left the rest to the archive's own word. That word was from before the other's return.

**Fix.** The sealers object while an epoch is on only one archive, and another can copy it. At first they also waited for epochs that no archive could give,
as a second tester showed: those from before a wider archive joined, and those of a damaged one. So they made no objection beside a damaged source, and the race remained for that.
Now [they ask the copier](../departures.md#archives), which names every archive that it has yet to get an answer from. It works that out at each question, where a flag used to be as old as the filler's last step.
A damaged archive's report no longer counts as a copy, and the filler no longer leaps over an epoch that it could begin.

**Cost.** While a second archive copies the past, `ready` waits on other machines too, and says why. Beside damage it also waits for an archive that the sealers cannot call. Each lost epoch costs the filler a request in each round.
