# One sealer's fast timer can be taken for a step of the clocks
State: open
Kind: broken promise
Found by: `TestSeedsWithMerges`, on seed 12082
Test: `TestKnownOneSealersFastTimerIsNoStepOfTheClocks`

**How it shows.** The manual says that no time is refused while most sealers' clocks are right. In the test, two sealers of three are down for a minute, and the timer of the third runs a tenth fast.
The next statement lists a step back of 6 s, though every clock was right. A read by time is then refused for the times that such a step [puts in doubt](../../docs/protocol.md#times). No answer is wrong, and the refusal names the epoch to give instead.

**Cause.** A step is the difference between the dates and the timers, and here only one timer spans the gap. It takes a timer that is out by over 2 s within one gap between seals, which is far more than a sound machine drifts.

**What would fix it.** A gap that fewer than most timers span could be listed as a full stop is, with no time taken. A true step in such a gap would then no longer put the earlier times in doubt, so that trades a refusal for a wrong epoch. It was not built.

The simulation's model excuses a step that a sealer's drift predicts. That made it easier, so the test above holds what it used to require.
