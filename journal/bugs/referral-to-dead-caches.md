# A live cache refused a key whose owner and neighbours were dead
State: fixed
Kind: broken promise
Found by: a tester (a model), who tried the caches' referrals before their release
Test: `TestAReferralLeadsToAnAnswerThoughTheOwnerAndItsNeighboursAreDead`

**How it showed.** Three neighbours among a shard's 19 caches were killed. Of 1,200 plain HTTP reads in the next seconds, half of them with `forward=1`, 37 got `unavailable`. With d1e90294 it was 2. The Go and TypeScript clients got all their answers.

**Cause.** A cache that refers a key named only its owner and the two next to that. A redirect, or a node that fetches for its reader, tries no others.

**Fix.** The referral names the members last. Then 6 of 1,200 failed, all because a member had no time, as the 2 before had.
