# A dishonest primary that can feign an excuse can let through only the transactions that are appealed
State: open
Kind: broken promise
Found by: reading the fix of [the simpler censor](primary-offers-only-appeals.md)

**How it shows.** In the simulation, a primary dropped a publisher's transactions until they were appealed. It and a second dishonest node listed a transaction of that publisher which did not exist, and the second said that it had no room.
After five minutes the primary still led. No answer is wrong, each appeal lands, and plain writes are not affected.

**Cause.** An honest primary offers nothing of a publisher whose transactions wait for room at another node, so that excuses it. Only that other node's word shows that they wait.

By reading, two more excuses can be had without an accomplice, and neither was tested:

- On a key that others write in every epoch, a primary can put one publisher's part last each time. Backups check the order of favoured parts, and not that of the rest.
- A node that seals a real load can say that it is full. It is then excused in a shard if it takes a trickle of the publisher's transactions there, and few of anyone else's.

**What might mend it.** A listed part could carry its publisher's signature, which would cost a listing several times its 35 bytes, and the leader a check. Backups could check the whole order of T2 if they were told the calls. Neither was built.

Test: `TestAPrimaryWhoseAccompliceFeignsABacklogLosesTheShard` is expected to fail.
