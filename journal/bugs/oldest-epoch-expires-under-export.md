# The oldest archived epoch still expired under an export
State: fixed
Kind: broken promise
Found by: a tester (a model)

**How it showed.** An operator exported the oldest epoch that `archives` listed. The lease was granted, and the export then failed with `outside_window`.

**Cause.** An archive let epochs expire by the sealers' reply to its last report, which was four epochs old.

**Fix.** It asks again just before, in every round. At first it did so only after a report that had brought a newer epoch, which a second tester showed to be every other one.
A lease that is granted in the moment between that and its report still comes too late, as one a moment later would.

**Test.** `TestALeaseThatComesBetweenTwoReportsIsHeeded`, `TestALeaseIsHeededAfterAReportThatBroughtNoNews`.

**Cost.** One more request to a sealer for each archive in four epochs.
