# The manual's purge did nothing if the roots had paused in that minute
State: fixed
Kind: broken promise
Found by: a tester (a model), on real processes
Test: `TestAPurgeGoesByTheTimeAfterThePauseOfTheRoots`, `TestRetainAsksAtATerminalBeforeItGivesUpThePast`

**How it showed.** A value was deleted, and the registry restarted. `retain 1m` succeeded 70 s later, and the archive went on proving the value. Nothing told the operator. Nor did anything stop a `retain 6m` that was meant as six months.

**Cause.** An epoch expires only once it is too old by the count of epochs as well, which guards against wrong clocks.

**Fix.** For a retention of up to an hour, `retain` finds the first epoch by the roots' times, and passes through the shorter retention that reaches it by count. It prints that epoch and what is still kept, and asks first at a terminal. The options are in [reports and sweeps](../archive-reports.md).
