# `ready` passes on a former holder whose new disk leaves one copy of the proof window
State: open
Kind: lost data
Found by: an independent tester of the core

**How it shows.** A replica moves from A to D, so the shard's earlier epochs are on A, B and C. B gets a new disk, and is rightly ready. A gets one, and is ready too, though only C has those epochs now.
After C's new disk, reads of them are refused with `not_held`. It takes no fault beside the new disks. With A before B, `ready` waits on B as it should. The newest records are not harmed.

**Cause.** `AddHistory` in `internal/sealer/health/history.go` counts the copy of a former holder or a learner, but awaits only members. Here it names B and D, and `ready` on A looks only for A.

**Test.** The script `store/ready-passes-on-a-former-holder`.
