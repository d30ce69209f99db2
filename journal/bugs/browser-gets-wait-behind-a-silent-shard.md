# In a browser far from its seed, a crowd of reads for a silent shard held up reads of all others
State: fixed
Kind: hang
Found by: an independent tester of the TypeScript client

**How it showed.** All three holders of one shard were paused. Chromium, 200 ms from a seed that referred it to them, started 500 calls of `get` for that shard. After 45 s it asked for a key that the seed holds.
That read had no answer in 60 s, and by then 2 of the 500 had ended. 200 calls did the same. Before [the fix for referrals](browser-gets-time-out-behind-referrals.md) all 500 had failed by 45 s, and the read took 0.45 s.
[The manual](../../docs/browser-client.md) says that one honest, reachable node is enough. [The like was fixed before](gets-for-a-silent-shard-hold-up-all.md).

**Cause.** Status 421 now counts as an answer, so requests that time out behind referrals choke. Each choked read divides the width of `Turns` (`js/src/turns.ts`) by 8, so one crowd takes it to 1, and all are queued again.
Only a success widens it, and below the full width no read steps aside. So they run one at a time, for three timeouts each, and later calls wait behind them. By that sum 500 take four hours, unless a holder returns.

**Fix.** The fix for referrals is undone, so only status 200 counts as an answer.

**Cost.** [That bug](browser-gets-time-out-behind-referrals.md) was open again, until requests [took turns by origin](../bounded-reads.md#typescript).

**Test.** "reads that run out of time behind a referral are not run again" in `js/test/cluster.test.js`.
