# On a slow link the write window grew until writes were late, and then collapsed
State: fixed
Kind: broken promise
Found by: reading the history of the tests

**How it showed.** `TestTheWindowFindsTheLimitOfASlowLink` had gone with an earlier window. Ported with its link and both its bounds, it failed: some writes missed two seals.

**Cause.** The window grew by all that was finished in about an epoch. So it settled just above two seconds of the link, which is where a refund counts as late.

**Fix.** It grows by three quarters of that. In the simulation, with epochs of 1 s and both backups behind a link of 1 MiB/s, the link's use went from 88 to 98%, and the slowest write from 4.0 to 3.1 s.
Scaling the shrinking too was a mistake: at 256 KiB/s the use fell as low as 38%.

A link that needs over a second for the first window, 688 KiB a core, still overshoots. There the use was 82 to 90%, and the slowest write took about 5 s. Nothing is refused for it.

**Test.** That test, in `pace`.
