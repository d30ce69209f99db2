# `--at` gives a misdated root if the log in reach shows no step that set the clocks right
State: limit
Kind: wrong answer
Found by: a tester (a model) of [the search by time](at-misses-the-root-after-clocks-step-back.md)
Test: `TestANodeThatIsCutOffHidesNoStepBack`, `TestNodesThatAreAllCutOffHideNoStepBack`, `TestANewRootShowsThatAJumpWasNotUndone`, and for the limit `TestNoAnswerIsWrongOnceTheClocksAreSetRight`

**The limit.** `--at` goes by the signed dates, and refuses every period that the sealers have seen to be misdated. It is right within 2 s, unless most sealers' clocks were wrong and the log in reach shows no step that set them right.
[The manual](../../docs/cli.md#times) states this.

**How it showed.** The clocks were 3 minutes ahead, a node was cut off from its peers, and the clocks were set right. For a later time, 3 or 4 of 24 searches gave the root before the jump.

**Cause.** That node's last root looked recent, so it was taken for the latest, and the steps after it were not seen.

**What was closed.** The search asks up to four nodes for their latest roots, whatever the date, waits for most of them, and takes a statement that is no older.
If all of those are cut off, their statement still lists the jump ahead. A time that the jump could put after their last root then needs a new root of a recent date, which such nodes cannot show.

**Why nothing can fix the rest.** Clocks that drift sign the very bytes that right ones could, and so do clocks that are wrong from one full stop to the next. A search that refused those logs would refuse every log.
Of 20,000 searches in logs whose clocks drifted and stayed wrong, 12,488 are wrong under [each rule that was tried](../searching-by-time.md).
