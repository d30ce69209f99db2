# After a short outage, a TypeScript client's reads of large values waited for a silent seed a few at a time
State: fixed
Kind: hang
Found by: an independent tester of the TypeScript client

**How it showed.** A client with three seeds had read values of 1 MB. Its link dropped for one read, and then one seed was paused. 40 calls of `get` ended four every 10 s, and took 101 s.
300 calls for 100 KB took 81 s. Before [reads aside were bounded by size](ts-gets-step-aside-past-their-bound.md), the 40 took 13 s.

**Cause.** All seeds count as away, so the whole crowd steps aside at once. `Nodes.ask` (`js/src/nodes.ts`) picks the node before it awaits `beforeAway`, and asks that node however much the client has learnt meanwhile.
Each read then succeeds at the next seed, so `Turns` (`js/src/turns.ts`) never lifts the bound.

It is not lifted for other errors than `NoReplyError` either. With an only seed whose machine was off, each connection failed after 3 s with `EHOSTUNREACH`. 100 reads took 77 s to fail, where they once took 6 s.

**Fix.** The bound on reads aside is undone.

**Options.** Picking the node after the wait would not help the only seed. And with any bound, reads for a silent node need two timeouts to fail, where one did.

**Cost.** [The overload](ts-gets-step-aside-past-their-bound.md) was open again, until requests [took turns by origin](../bounded-reads.md#typescript).

**Test.** "reads of large values wait for a silent seed together" in `js/test/cluster.test.js`.
