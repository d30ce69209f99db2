# Writes to a shard that was down took the retries of shards that were back
State: fixed
Kind: broken promise
Found by: a tester of the core (a model), in a recorded power cut
Test: `TestWritesToAShardThatStaysDownLeaveTurnsForOneThatIsBack`, and the tests of turns in js/test/timing.test.js

**How it showed.** A Go client had 1,000 writes to shards without a quorum. Five writes to shards that lost theirs for 1.5 s were then refused after 16 s, with one or two attempts each.

**Cause.** The budget pays for eight repeats a second, and drew them among writes, so the dead shards got nearly all.

**Fix.** Both clients now draw among shards. That alone still left a shard waiting 3 to 4 s for each turn in Go, since the writes that had just been tried came back at their own times, and took each token as it appeared. So while any repeat is held, all wait for one draw.

TypeScript at first drew only among the writes of one call. Beside 400 calls to a dead shard, a scripted shard that was back got 5 tries in 8 s, and its write was refused. The shards of all calls now wait in one queue, and a turn that falls to one is kept until its write comes back.
