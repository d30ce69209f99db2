# One reply of 64 KB from a lying node ends a Node.js reader's process
State: open
Kind: crash
Found by: an independent tester of the clients and connectors

**How it showed.** The first seed answered for a root with 22 million empty hashes as its `consistency`, in gzip. The reader froze for over 30 s and died of `JavaScript heap out of memory`, though its other seed was honest.
[The manual](../../docs/browser-client.md) says that one honest node is enough.

**Cause.** `readBody` (`js/src/http.ts`) takes 64 MiB for any path, counted after decompression. `Reply.hexList` then makes an array for each item, before any check of their number or length.
`refusal` and `Routes.fetch` go through lists of any length too.

**Test.** The tester's script, among the known issues. In the control the lie has 1,000 hashes.
