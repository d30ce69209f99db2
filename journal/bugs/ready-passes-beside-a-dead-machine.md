# `ready` says that the next machine can go, though that stops the roots
State: fixed
Kind: broken promise
Found by: a model that tested the operator's tools

**How it showed.** With one sealer of three dead, `ready` passed on a restarted machine. The next restart stopped the roots.

**Cause.** It asked only about its own machine.

**Fix.** It asks the sealers whether each other failure domain can go, for every duty. See [the design](../departures.md).

**Cost.** `ready` fails, and a restarted pod stays unready, for as long as the registry could not lose another machine. It reads the process's key.

**Test.** `TestTheNextMachineGoesOnlyIfNoDutyNeedsIt`, `TestOperatingStepsThatAreAllowedAreSafe` and `TestTwoMachinesOfThreeGoOnWithoutTheThird`.
