# A node that answered a write with status 101 hung the Node.js publisher's call for good
State: fixed
Kind: hang
Found by: an independent tester of the clients and connectors

**How it showed.** A dishonest first seed named itself the primary, and answered with `101 Switching Protocols`. The `put` had no result after 60 s, nor after `close()`, though the other seeds were honest.

**Cause.** For an upgrade that nobody listens for, Node.js destroys the socket and emits neither `response` nor `error`. `post` (`js/src/primaries.ts`) waits only for those two, and its timer aborts a request that has ended.
So no verdict comes, the map is never doubted, and the request keeps its place in the lane.

**Fix.** `post` also fails when its request closes, which every request does, whatever the reply.

**Test.** A case of "without a proof, only a write that never left is refused" in `js/test/outcomes.test.js`. With the tester's script the put is sealed.
