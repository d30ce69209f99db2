# One of three sealers that had missed a retirement, and had nobody to ask, believed the retired sealer
State: fixed
Kind: security
Found by: a model that read the code, and then shown in the simulation

**How it showed.** A sealer was emptied, off or cut off while another was replaced. Whoever had the retired key reached it before any present sealer did, and gave it a ballot or a log.
It then counted as a sealer that lies, until it heard a present one and [stopped](seats-outlive-the-log-that-had-them.md).

**Cause.** A retirement needed only most sealers, so one could miss it. That one asked around for three seconds and then did without the silent, and its answers counted for five seconds. Both were guesses about time.

**Fix.** [Two rules, and no timer](../retired-keys.md#two-rules-and-no-timer). A sealer that starts heeds no other until enough sealers or keepers have vouched for that one. Before a sealer is retired, each that stays promises in the log to follow it no further, or is named as off.

| Earlier attempt | Result |
|---|---|
| Wait for a quorum of the keepers, all the time | It [stopped the roots after ordinary faults](returning-sealer-waits-for-removed-keepers.md) |
| Ask for three seconds, and need a majority of the sealers to vouch | Format 5 has this. It protects four sealers or more, and never three |
| Only the first rule | It leaves a sealer that has kept running |
| Any known node's answer will do | Not built. The retired machine's disk has a node's key too |

**Tests.** `TestARetiredSealerMisleadsNoSealerOfThreeThatIsCutOff` and `TestNoSealerIsRetiredBehindTheBackOfOneThatRuns` fail without the fix. `TestASealerThatHasPromisedFollowsTheLeavingOneNoFurther` has a victim that keeps running, and one that restarts in the middle.

**Cost.** Three waits for the operator, which [no rule can avoid](../look-alikes.md#a-retired-key-and-one-sealer-of-three). `--lost` must be given on each sealer that restarts. A replacement beside a dead sealer must name that one.
And roots stop if one sealer of three dies while another is leaving. A false `--lost` or `--without` lets the retired key mislead that sealer as before.
