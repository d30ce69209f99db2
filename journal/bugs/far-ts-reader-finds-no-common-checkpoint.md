# A far or slow TypeScript reader never found a checkpoint that all its relays had
State: fixed
Kind: broken promise
Found by: the authors, by running the tests beside busy loops
Test: "relays are searched for a checkpoint that all have" in `js/test/routing.test.js`, with a round trip of 400 ms

**How it showed.** A witnessed read failed after 30 s, though the fifth checkpoint of each of two relays was the same.

**Cause.** One loop took turns between asking a relay for all cosignatures and searching its checkpoints. Each search had a second, and began again at the first checkpoint.

**Fix.** As in Go, the searches run beside the request for all, and each goes on until the relay has no more.

**Cost.** A read that waits over a second for several relays has three requests under way to each, where it had two.
