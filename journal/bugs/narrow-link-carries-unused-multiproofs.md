# A nearly full link goes on carrying multiproofs that are not used
State: fixed
Kind: broken promise
Found by: a reviewer (a model), in [an audit of the tests](../audit-of-the-tests.md)
Test: `TestANearlyFullLinkCarriesFewMultiproofs`

**How it shows.** A backup has no memory for pages, and its link from the primary carries 8 to 10 KiB a second. In 5 of 12 simulated runs, 18 to 28 of 30 batches came with a multiproof, and 2 to 4 of those were used.
At commit 8a6c371e none of the 12 runs had more than 9. At 7 KiB a second the backup still stops asking for them. It costs bandwidth, and no answer is wrong.

**Cause.** A backup took its link for full once three pulses had overtaken a multiproof, or that was an epoch late. With a seal each second the other backup has the batch sealed before either, and the wait then ended without a rest.

**Fix.** A multiproof leaves before its batch is attested. So one that the notice of its seal overtakes shows a full link too, and the backup rests from that primary's multiproofs. Of 48 simulated runs, 4 showed the bug just before the fix, and none after it.
