# One of three sealers that has missed a retirement, and has nobody to ask, believes the retired sealer
State: open
Kind: security
Found by: a model that read the code, and then shown in the simulation

**How it shows.** A sealer's data is emptied while it is away, and another is replaced meanwhile. Whoever has the retired key reaches it before any present sealer does, and gives it a ballot or a log.
It then counts as a sealer that lies, until it hears a present one and [stops](seats-outlive-the-log-that-had-them.md). The same holds for a sealer with a log, if for three seconds it hears no sealer or node that knows of the retirement,
and for any sealer that is cut off, in the first five seconds and an epoch after a retirement.

**Cause.** It knows no nodes, or reaches none, so it has [nobody else to ask](../retired-keys.md).

**What is fixed.** An emptied sealer now listens for the others for three seconds, as one with a log does, so being first gains nothing. And no sealer heeds another on that one's word alone:
the two, and those that have just vouched that no succession was missed, [must be a majority](../retired-keys.md#a-majority-must-vouch). Among four sealers or more, one retired key cannot make that, even with control of the network.

**What is left, and why.** The retired sealer and those that missed its retirement may be a majority by themselves, as any two of three are. Cut off from all else, the victim hears one of three, under a key that its folder names.
Among three machines that is also all that it hears when the third is dead. [Any rule that refuses the first case refuses the second](../look-alikes.md#a-retired-key-and-one-sealer-of-three), and no dead sealer can be replaced without roots.

| Attempt | Result |
|---|---|
| Wait for a quorum of the keepers | It [stopped the roots after ordinary faults](returning-sealer-waits-for-removed-keepers.md) |
| A sealer that has just started needs the answer of the third sealer, or of a node on a third machine | Built in the simulation, where an emptied sealer was simply given the nodes. This bug's test passes. Of the sealers' other tests only `TestARestartBesideADeadMachineOfThreeNeedsItsNodeNamed` fails: `--lost` on the other machine no longer brings the roots back |
| Any known node's answer will do | Not built. It would pass the test and protect nobody, since the retired machine's disk has a node's key too |

The second is the most that could be had. It would need the keepers' keys under most sealers' signatures, and `--lost` on both machines. It leaves a sealer that has kept running, so it was not landed.

Answers also count for five seconds, in which a retired key is as good as a present one. A folder of format 4 [has none of these guards](retired-sealer-captures-first-folder.md).

**Tests.** `TestARetiredSealerMisleadsNoEmptiedSealer`, `TestARetiredSealerMisleadsNoSealerThatHearsNobodyElse` and `TestARetiredSealerGainsNothingByReachingAnEmptiedOneFirst` fail without the fix.
`TestARetiredSealerMisleadsNoSealerOfThreeThatIsCutOff` is expected to fail, and `TestADeadMachineAndAMissedRetirementLookTheSame` checks the argument.

**Cost.** An emptied sealer that hears only a bare majority joins three seconds later. Format 5: a new message, sent only while too few answer directly. Speed was not measured.
