# `--at` gave a wrong root for a time that the clocks had jumped over
State: fixed
Kind: wrong answer
Found by: a tester (a model) of [the search by time](at-misses-the-root-after-clocks-step-back.md), whose fix caused the first case
Test: `TestNoTimeLeadsToAWrongRootAfterTheClocksWereWrongTwice`

**How it showed.** The clocks were an hour ahead, and were then set back two minutes too far. A time within that hour's roots led to a later value. So did one in the first of two jumps that a single step undid.

**Cause.** The search left out a jump into the future without asking where the clocks went next. And it took a gap for a jump only if some step back was shorter.

**Fix.** Impossible dates are left out only if the roots around them leave room for the time that they took. [Any gap](at-answers-in-a-small-jump.md) is refused once the log has a step back.

**Cost.** After such a step, no time within an outage is answered.
A time that just one misdated root claims is [another bug](at-misses-the-root-after-clocks-step-back.md).
