# A repeated request could close the connection that had just answered it
State: fixed
Kind: broken promise
Found by: the race detector, in `chaos` on starved cores

**How it showed.** As a data race in the Go client. In a unit test, the connection that won was closed before its reply was read, so a node that had answered counted as failed.

**Cause.** The repeat closed the silent connection through a variable that its caller had meanwhile set to the new one. That needs both replies at about the same moment.

**Fix.** The winner has a variable of its own.

**Test.** `TestARepeatThatIsAnsweredWithTheFirstRequestKeepsItsConnection`.

**Cost.** None.
