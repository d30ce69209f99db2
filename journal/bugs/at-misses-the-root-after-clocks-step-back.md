# After misdated roots, `--at` could choose the wrong root for a time when the clocks were right
State: fixed
Kind: wrong answer
Found by: a tester (a model)
Test: `TestATimeThatOnlyAMisdatedRootClaimsIsRefused`, `TestWhichTimesAreRefused`, `TestNoNodeCanHideAStep`, `TestASearchByTimeGoesByTheStepsOfTheClocks`

**How it showed.** The sealers' clocks were an hour ahead for epochs 15 to 17. `get --at` with a time in epoch 25 proved the value of epoch 14.

**Cause.** `RootAt` bisected the roots' times as if they only rose.

**A first fix.** Most sealers signed a list of the steps back, and the client answered only if the dates passed the time once. That left the times at which the wanted root was itself misdated, and only another misdated root claimed them.
With clocks 20 s ahead for 51 epochs, the time of epoch 50 gave epoch 40. The dates alone cannot tell that jump from an outage.

**Fix.** The sealers' timers can. [Each statement](../statements.md) lists every step of the dates against them, and every seal that no timer spans. The search [trusts a stretch](../searching-by-time.md) only if the later steps cancel.
In 60,000 searches of logs whose clocks went wrong and were set right, none is now wrong, where 4,204 were. That entry has the options that lost.

**What remains** is [a stated limit](cut-off-node-hides-a-step-back.md): clocks that were wrong, with no step in reach that set them right.

**Cost.** A time at which the clocks were seen to be wrong is refused for good, and the error names the epoch that the dates give. Correcting a drift of over 2 s refuses the times back to the last full stop of the sealers.
