# One lying node keeps a TypeScript watcher from resuming past the window
State: open
Kind: hang
Found by: an independent tester of the clients and connectors

**How it showed.** One seed of four refused, and referred to an address where a reply began and never ended. The three honest ones said `outside_window`, and every call of `next` failed, while `get` worked.
[The same was fixed](one-liar-ends-a-watch.md) for another lie in Go.

**Cause.** `choked` (`js/src/parallel.ts`) takes any one node's `SlowReplyError` for a slow link. `orNothing` (`js/src/watch.ts`) then throws, and never takes the slower way that the honest refusals call for.
The liar's own refusal is not among `CANNOT_COMPARE`, so `Nodes.ask` waits for its slow address each time.

**Test.** The tester's script, among the known issues. In the control the reply never begins.
