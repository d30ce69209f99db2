# `--at` answered for a time in a jump of 10 s
State: fixed
Kind: wrong answer
Found by: a tester (a model) of [the search by time](at-misses-the-root-after-clocks-step-back.md)
Test: `TestATimeInASmallJumpIsRefused`

**How it showed.** The clocks were 10 s ahead, and were set right. A time that they had jumped over got the root before the jump.

**Cause.** The search ignored steps back, and gaps, of up to 10 s.

**Fix.** A step back of any size counts. So does a gap that is twice as long as the shorter epochs around it.

**Cost.** Up to six more roots are read in a log that steps back. In such a log, a time within a short stall is refused too.
