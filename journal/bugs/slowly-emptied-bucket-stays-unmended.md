# A bucket that was emptied slowly was mended only in part
State: fixed
Kind: broken promise
Found by: the seeded test of backups, seed 143

**How it showed.** The archives noticed the first losses, and stored those objects again. The block of roots went after that. The backup stayed unfinished until the hourly listing, and a key that went as late would not have been missed at all. No release had this code.

**Cause.** All was listed again once, when the surveyed end fell. But `aws s3 rm --recursive` takes minutes.

**Fix.** After the end has fallen, all is listed again after 4, 16, 64 and more epochs, until that rest is the usual hour.

**Test.** `TestABucketThatIsEmptiedSlowlyIsFilledAgain`.

**Cost.** Five more listings of the archive's objects after each such loss.
