# An anonymous reader could have all 128 mirrors made at once
State: fixed
Kind: security
Found by: a reviewer (a model), by reading

**How it showed.** In the planner's model of 240 machines, a reader that overran one holder with 700 reads a second, and claimed to want 500,000, had 128 machines copy a large shard at once. Most of them were busy.
A small shard needed no claim for that.

**Cause.** The claim counted as need, which lifts the bounds on a wave and on busy machines. And one overrun holder brought 47 times the room of all three.

**Fix.** Readers' claims are gone, with `/v1/demand`. Nothing can tell a true one from a false one, and a claim that is cut down to what was counted adds nothing. Growth goes by the holders that are overrun.
The same reader now gets 15 copies of a large shard, and under 48 of a small one, and busy machines are taken only for counted reads.

**Test.** `TestOneOverrunHolderOfASmallShardDoesNotBringAllCaches`. Mirrors and their waves have given way to [caches](../caches.md), which cost only what is read from them.

**Cost.** An honest crowd gets its mirrors in waves again. [When claims were added](../one-wave.md), that took 16 to 17 s against 8 to 10. It was not timed again.
