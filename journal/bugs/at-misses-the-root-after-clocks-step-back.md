# After misdated roots, `--at` can choose the wrong root for a time when the clocks were right
State: open
Kind: wrong answer
Found by: a tester (a model)

**How it showed.** The sealers' clocks were an hour ahead for epochs 15 to 17. `get --at` with a time in epoch 25 proved the value of epoch 14.

**Cause.** `RootAt` bisected the roots' times as if they only rose.

**What is fixed.** The search also bisects wherever it sees the times fall, and looks on both sides of a jump at which it ends. `TestATimeIsFoundBesideMisdatedRoots` shows that.

**What is left.** If a misdated root and a later, rightly dated one have the same time, the search may end at the first and see nothing amiss. It can also miss a step back if the clocks were wrong for over half as long as they were out.
No search of fewer than all roots can be sure. The cure is for each root to sign the last epoch at which the times stepped back, which changes the header that every verifier reads. That was not tried.

**Test.** `TestATimeThatTwoRootsHaveLeadsToTheRightlyDatedOne` is expected to fail.

**Cost.** A time within an outage, or before the first root, takes up to three times as many requests.
