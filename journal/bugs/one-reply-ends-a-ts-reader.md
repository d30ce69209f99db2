# One reply of 64 KB from a lying node ended a Node.js reader's process
State: fixed
Kind: crash
Found by: an independent tester of the clients and connectors

**How it showed.** The first seed answered for a root with 22 million empty hashes as its `consistency`, in gzip. The reader froze for over 30 s and died of `JavaScript heap out of memory`, though its other seed was honest.
[The manual](../../docs/browser-client.md) says that one honest node is enough.

**Cause.** `readBody` (`js/src/http.ts`) takes 64 MiB for any path, counted after decompression. `Reply.hexList` then makes an array for each item, before any check of their number or length.
`refusal` and `Routes.fetch` go through lists of any length too.

**Fix.** Each path has its own limit of bytes, taken from the largest proof and signed root that the verifier accepts, and a refusal has 64 KiB, as in Go.
The values of a JSON reply are counted before it is parsed. A binary reply has at most 128 hashes, and no more parts than keys.

**Limits.** They hold for each request, and not for all together. A map, which only a publisher asks for, may have 8 million values, since an honest one of 64 MiB has nearly as many.

**Go**, by reading, has no such fault. It decompresses no reply, and `codec.Decode` allocates at most four times its input and 32 MiB.

**Test.** "a reply is bounded by what its path can hold, before it is parsed" in `js/test/routing.test.js`. With the tester's script the key is proven in 1 s, with 78 MiB.
