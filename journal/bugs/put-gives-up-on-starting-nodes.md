# A `put` or `import` that begins while all nodes are starting gives up after under 2 s, not the documented 10
State: fixed
Kind: broken promise
Found by: an independent tester of the core

**How it showed.** Three machines were restarted together. A `put` that began once their ports answered exited with 4 after 1.8 s: `nothing was written: … refused with "recovering"`.
Half a second later all were ready. An `import` stopped in the same way. [The manual](../../docs/cli.md#put-and-delete) says that refusals which may pass are retried for 10 s.

**Cause.** A new client's first write needs a map and a root. `ready` (`client/client.go`) gets those as reads, and a read ends after `maxRounds` (`client/ask.go`), whose pauses
add up to about 1.7 s when every node refuses at once. `WritePatience` begins only afterwards.

**Fix.** A first write asks again for as long as `WritePatience`, while the nodes are away, busy or starting. The Node.js publisher gave up after one refusal from each seed, and now does the same.

**Test.** `TestAFirstWriteWaitsForNodesThatAreStarting`, "a first write waits for nodes that are starting" in `js/test/routing.test.js`, and the tester's script.

**Cost.** A write with seeds that are all wrong or down fails after 10 s, not 2.
