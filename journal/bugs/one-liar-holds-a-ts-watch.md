# One lying node kept a TypeScript watcher from resuming past the window
State: fixed
Kind: hang
Found by: an independent tester of the clients and connectors

**How it showed.** One seed of four refused, and referred to an address where a reply began and never ended. The three honest ones said `outside_window`, and every call of `next` failed, while `get` worked.
[The same was fixed](one-liar-ends-a-watch.md) for another lie in Go.

**Cause.** `choked` (`js/src/parallel.ts`) takes any one node's `SlowReplyError` for a slow link. `orNothing` (`js/src/watch.ts`) then throws, and never takes the slower way that the honest refusals call for.
The liar's own refusal is not among `CANNOT_COMPARE`, so `Nodes.ask` waits for its slow address each time.

**Fix.** If any node says `outside_window` or `not_found`, and none answers, the watcher takes the slower way however slow another was (`Shortcuts`).
After `outside_window` it compares no more shards in that move, so the liar's timeout is not paid for each.

**Cost.** A liar still delays each call by some timeouts. On a busy machine the tester's script took 92 s, and its control 60 s.

**Test.** "a reply that never ends keeps no watcher from the slower way" in `js/test/watch.test.js`.
