# A leader gave way on a complaint about a partition that had ended
State: fixed
Kind: broken promise
Found by: a model that ran the simulation's scenarios with other seeds

**How it showed.** In `TestNodesLeaveAHomeThatTheLeaderCannotHear` a root came 0.1 to 0.2 s late, with 2 of 80 seeds.

**Cause.** A follower's call was lost in a partition, and timed out after that had ended. Its complaint arrived while the other follower was cut off, so every sealer that the leader
heard had complained, and it resigned.

**Fix.** When a sealer falls silent, the leader forgets its complaint and ignores its next one.

**Test.** `TestLeaderStaysWhileItsFollowersAreUnheardInTurn`.

**Cost.** A leader that really cannot be called may give way one call later, which is 4 s and the call's time.
