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
That is also all that it hears when the third is dead, the nodes that it knew are removed, and the second must found a group with it. The retired sealer has every secret that the honest one has in that case, so it can send the same bytes.
[Any rule that refuses the first case refuses the second](../look-alikes.md#a-retired-key-and-one-sealer-of-three), and no dead sealer can be replaced without roots. Waiting for the keepers was tried, and [stopped the roots after ordinary faults](returning-sealer-waits-for-removed-keepers.md).

Answers also count for five seconds, in which a retired key is as good as a present one. A folder of format 4 [has none of these guards](retired-sealer-captures-first-folder.md).

**Tests.** `TestARetiredSealerMisleadsNoEmptiedSealer`, `TestARetiredSealerMisleadsNoSealerThatHearsNobodyElse` and `TestARetiredSealerGainsNothingByReachingAnEmptiedOneFirst` fail without the fix.
`TestARetiredSealerMisleadsNoSealerOfThreeThatIsCutOff` is expected to fail.

**Cost.** An emptied sealer that hears only a bare majority joins three seconds later. Format 5: a new message, sent only while too few answer directly. Speed was not measured.
