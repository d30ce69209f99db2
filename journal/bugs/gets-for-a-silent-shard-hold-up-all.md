# In TypeScript, reads of a shard that does not answer hold up reads of all others
State: fixed
Kind: hang
Found by: reading the code

**How it showed.** All three holders of one shard were paused, and a client asked for it 60 times a second. After 50 s, three calls of `get` for another shard each got no answer in 10 s.

**Cause.** [The limit of 512 reads at once](browser-fails-many-gets.md) had one line for all nodes (`js/src/turns.ts`). The Go client has a queue for each node.

**Fix.** A read that is about to ask a node that gave no reply last time gives up its turn, and waits in a second line of 384. Both together stay under Chromium's limit.
That is not done on a link that has proved slow, where any node may seem to be away, nor through a front.

A line for each node would have made the reads that wait in a paused node's line time out batch after batch, when they could go to another holder.

That left a node that had only just fallen silent, for which 512 reads could still hold up the others once. [A line for each node, with hedges](../bounded-reads.md), has since replaced both lines, and ended that:
see "thousands of reads for holders that have just fallen silent hold up no other" in `js/test/traffic.test.js`.

**Limits.** A front is one origin for all shards. Once it leaves 576 requests unanswered, further calls wait for their turn, since a browser allows few more.

**Test.** "reads that wait for a node that is away hold up no others" in `js/test/cluster.test.js`. On real processes the same three calls now take under 60 ms.
