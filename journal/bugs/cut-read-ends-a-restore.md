# One reply that was cut short ended a restore
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestAReadGoesOnWhereItBrokeOff`, `TestAResumedReadNeverMixesTwoObjects`, `TestACommandWaitsOutAnOutageAndSaysSo`

**How it showed.** One body ended halfway, or the server said `SlowDown` for 7 s. `verify-export` and `init --from` failed.

**Cause.** The library repeats nothing once a body has begun, and gave up on other failures after four tries.

**Fix.** A read [goes on at its offset](../failed-requests.md), and fails if the object's tag has changed. A command waits for up to ten minutes.

**Cost.** A command whose bucket has gone for good ends ten minutes later. It says so meanwhile.
