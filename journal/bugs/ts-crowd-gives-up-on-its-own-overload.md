# A crowd of TypeScript reads gave up on the overload that it had caused
State: fixed
Kind: broken promise
Found by: a test that failed on a starved machine

**How it showed.** 60 reads of a value of 1 MB went through a front. On one core beside six busy loops, 4 and 8 failed as `overloaded`, and 40 when the front held each for 1.5 s.

**Cause.** A call had six rounds within one timeout, however much of that went on waiting for the client's other calls. Behind a front, slow replies also count as silence, which makes the crowd larger.

**Fix.** A call that is refused as `overloaded` gets its rounds and time anew whenever a rival has succeeded (`js/src/rivals.ts`). Its rivals are the calls that had begun by its first such round, so steady traffic cannot keep it waiting for ever.
A narrower line during silence was not tried, since a dead shard would then hold up the others.

**Test.** "a crowd outlasts the overload that it causes, and no other" in `js/test/traffic.test.js`. In one more run beside the busy loops, none of the 60 failed.

**Cost.** Beside other calls, one for a shard that strangers overload fails after a timeout or more, where it took about 3 s.
