# One write to a paused node keeps the Node.js publisher from retrying the rest of the call
State: fixed
Kind: broken promise
Found by: an independent tester of the clients

**How it showed.** Under `--rate 100`, one `write` had 300 records for a sound shard and one for a primary that had just been paused. 100 of the 300 ended `refused` as `rate_limited` after a single attempt, though such refusals are to be tried again for 10 s.

**Cause.** `Publisher.attempt` (`js/src/publisher.ts`) waits for every primary of a group, and a request on a kept connection to a silent one takes 12 s. `persist` then finds the 10 s of patience used up for the writes that other nodes refused at once. Any refusal that may pass takes this path.

**Fix.** Each verdict is acted on when its frame comes, and a refused write is tried again while others are still under way. That also covers a
stalled shard on the same primary, whose writes share a request with the refused ones.

**Test.** `js/test/patience.test.js`, and the tester's script.

**Cost.** The retries of one call may take more signatures and requests.
