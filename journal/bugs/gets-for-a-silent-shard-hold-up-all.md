# In TypeScript, reads of a shard that does not answer hold up reads of all others
State: fixed
Kind: hang
Found by: reading the code

**How it showed.** All three holders of one shard were paused, and a client asked for it 60 times a second. After 50 s, three calls of `get` for another shard each got no answer in 10 s.

**Cause.** [The limit of 512 reads at once](browser-fails-many-gets.md) had one line for all nodes (`js/src/turns.ts`). The Go client has a queue for each node.

**Fix.** A read that is about to ask a node that gave no reply last time gives up its turn, and waits in a second line of 384. Both together stay under Chromium's limit.
That is not done on a link that has proved slow, where any node may seem to be away, nor through a front.

A line for each node would have made the reads that wait in a paused node's line time out batch after batch, when they could go to another holder.

**Limits.** Until a node's first request has timed out, it is not known to be away. If 512 reads wait for it by then, the others wait with them, once, for up to `timeoutMs` for each silent holder.

**Test.** "reads that wait for a node that is away hold up no others" in `js/test/cluster.test.js`. On real processes the same three calls now take under 60 ms.
