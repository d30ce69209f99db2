# After a replacement, sealers with old disks took keepers that answered for silent ones
State: fixed
Kind: broken promise
Found by: a tester of sealers and keepers, which is a model

**How it showed.** A sealer was replaced. The other two returned from disks of before that, while the successor was down. `status` waited for keepers that all ran.
Named with `--lost`, they counted as agreeing, and the sealers founded a group on the old log. At times no root came even once the successor was back.

**Cause.** The keepers' marks were signed by the successor, whom the old logs did not know. An answer that could not be checked was dropped, and so passed for silence.

**Fix** (`sealer/consensus/quorum`). Such a keeper agrees to nothing, and `--lost` does not apply to it until it gives an answer that can be checked, or the sealer restarts.
If the silent keepers would not be enough, `status` asks for a sealer's disk with the log. No group starts on the old log, so none overwrites the true marks.

**Also found.** A keeper whose last ballot was prepared by a sealer that had retired since was dropped in the same way, which among three keepers stopped every founding. Its mark now counts without that ballot.

**Test.** `TestKeepersThatShowAnUnknownSealersMarkAreNotLost` and `TestARetiredFoundersBallotMutesNoKeeper`.

**Cost.** A keeper that forges marks must be stopped before `--lost` covers it.
