# A nearly full link goes on carrying multiproofs that are not used
State: open
Kind: broken promise
Found by: a reviewer (a model), in [an audit of the tests](../audit-of-the-tests.md)
Test: `TestANearlyFullLinkCarriesFewMultiproofs`

**How it shows.** A backup has no memory for pages, and its link from the primary carries 8 to 10 KiB a second. In 5 of 12 simulated runs, 18 to 28 of 30 batches came with a multiproof, and 2 to 4 of those were used.
At commit 8a6c371e none of the 12 runs had more than 9. At 7 KiB a second the backup still stops asking for them. It costs bandwidth, and no answer is wrong.

**Cause.** It was not traced. A backup takes its link for full once three pulses have overtaken a multiproof. Nodes now pulse at phases of their own, so probably a multiproof can be too late to use and still be overtaken by only two.

**What a fix needs.** The backup could rest from multiproofs when they go unused, whatever the pulses say.
