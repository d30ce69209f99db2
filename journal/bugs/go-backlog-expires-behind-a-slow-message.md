# On a slow uplink, the Go client refuses the writes that wait behind its first message
State: fixed
Kind: broken promise
Found by: reading the code

**How it showed.** One call wrote 3,000 records of 1 KB to a sound cluster over 512 kbit/s. After 12 s, 2,322 had ended `refused`, as "the node has stopped taking writes".
[The manual](../../docs/go-client.md) asks only that one value cross the link in 7 s. At 2 Mbit/s all were sealed.

**Cause.** The first message filled the node's credit, and took 11 s to arrive. `lane.expire` (`client/lane.go`) ended all that had waited 10 s without a decision, whatever the reason.
[The earlier fix](ts-large-values-share-a-slow-uplink.md) excused that wait only once a stream had timed out, and this one did not, since a node keeps speaking while a message arrives.

**Fix.** A backlog expires only if the node has failed some write since its last decision. A stream that ends with writes under way is such a failure, unless it has only now proved too wide.
The stream's own time limits bound the wait for one. The Node.js publisher already ended a backlog only after a failed request.

At 128 kbit/s, 86 of 1,500 writes then ended `unknown`, as `id_too_old`: those of the first message had to take turns with the backlog when they were sent again. On a narrow stream, writes that were lost with a stream now go first, as in Node.js.

**Cost.** A node that keeps speaking and never answers holds a backlog for a minute, not 10 s. An honest one answers each write within 10 s of its arrival.

**Test.** `TestABacklogWaitsBehindASlowMessageUntilTheNodeFails` and `TestWritesThatWereLostOnASlowLinkGoFirst`. The same call now seals all in 56 s.
