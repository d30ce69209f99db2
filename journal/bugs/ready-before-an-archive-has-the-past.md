# `ready` passes on an archive that has yet to get the past back
State: fixed
Kind: lost data
Found by: a model that tested the operator's tools

**How it showed.** Two archives got new disks in turn, with `ready` between. It passed after 8 s, and both ended with the same gap for good.

**Cause.** `Archive.Ready` asked only whether the newest epoch was recent.

**Fix.** It also waits until the filler finds nothing more to get. If only an archive that is down has the rest, the sealers object until that is started or removed.

**Cost.** `ready` and an archive's `/readyz` wait for the whole copy; not measured.

**Test.** `TestAnArchiveIsNotReadyWhileItCanGetMoreOfThePast` and `TestTheNextMachineGoesOnlyIfNoDutyNeedsIt`.
