# Behind a front with two cut-off nodes, `--at` took one's last root for a new one
State: fixed
Kind: wrong answer
Found by: a tester (a model)
Test: `TestARootThatIsNotDatedAboutNowShowsNoCurrentLog`

**How it showed.** The sealers' clocks jumped 35 s ahead, two nodes were cut off two epochs apart, and the clocks were set right. Through a front for those two, 6 and 7 of 40 searches gave a wrong root.

**Cause.** A fix for [needless refusals](at-refuses-after-an-outage.md) took any later root as proof that the log was current.

**Fix.** That was undone, so the root must be dated about now. What is left is [the bug of cut-off nodes](cut-off-node-hides-a-step-back.md).

**Cost.** Those refusals are back.
