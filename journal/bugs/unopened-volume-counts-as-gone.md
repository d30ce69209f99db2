# A volume that could not be read at an archive's start counted as gone
State: fixed
Kind: lost data
Found by: a tester (a model) who tried the archives
Test: `TestAVolumeThatCannotBeOpenedYetIsNoGap`, `TestAVolumeNeedsNoFileOfOptions`

**How it showed.** Reads failed for 8 s as an only archive started. It then reported its past as a gap, a watch skipped that, and `ready` and `remove` let the only copy go.
One bad bit in a file of options, which has no records, made the same gap for good.

**Cause.** Such a volume had no known epochs, so the next report left them out. Only the hourly scrub tried it again.

**Fix.** The archive goes on reporting those epochs, as damaged ones, and tries the volume before each report. A source whose reads fail has not answered, so `ready` waits for it.
A damaged volume is opened without its options.

**Cost.** If the last copy of an epoch never reads again, `ready` waits until that archive is removed with `--force`.
