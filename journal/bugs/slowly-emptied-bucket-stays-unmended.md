# A bucket that was emptied slowly was mended only in part
State: fixed
Kind: broken promise
Found by: the seeded test of backups, seeds 143 and 2154

**How it showed.** The archives noticed the first losses, and stored those objects again. The block of roots went after that. The backup stayed unfinished until the hourly listing, and a key that went as late would not have been missed at all. In the other seed nothing was noticed, and the backup was reported as whole. No release had this code.

**Cause.** All was listed again once, when the surveyed end fell. But `aws s3 rm --recursive` takes minutes. And a survey only checked that the last segment which it had seen was still there. A running archive always has a newer one than the deletion has reached.

**Fix.** Each survey also asks for the first segment of the archive's own run. After the end has fallen, all is listed again after 4, 16, 64 and more epochs, until that rest is the usual hour.

**Test.** `TestABucketThatIsEmptiedSlowlyIsFilledAgain` and `TestARepeatedSurveyFollowsJoinsAndNoticesAnEmptiedPlace`.

**Cost.** One more request for each report, and five more listings of the archive's objects after each such loss.
