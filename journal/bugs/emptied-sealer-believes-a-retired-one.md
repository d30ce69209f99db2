# A sealer that has missed a retirement, and has nobody to ask, believes the retired sealer
State: open
Kind: security
Found by: a model that read the code, and then shown in the simulation

**How it shows.** A sealer's data is emptied while it is away, and another is replaced meanwhile. Whoever has the retired key reaches it before any present sealer does, and gives it a ballot or a log.
It then counts as a sealer that lies, until it hears a present one and [stops](seats-outlive-the-log-that-had-them.md). The same holds for a sealer with a log, if for three seconds it hears no sealer or node that knows of the retirement,
and for any sealer that is cut off, in the first five seconds and an epoch after a retirement.

**Cause.** It knows no nodes, or reaches none, so it has [nobody else to ask](../retired-keys.md).

**Why it stays.** Such a sealer hears one of three, under a key that its folder names. That is also all that it hears when the third is dead and the second must found a group with it, or when it is the successor of a dead sealer.
Any rule that refuses the first case refuses the others. Roots would then stop until the third returned, and no dead sealer can be replaced without them.
A sealer with a log once waited for a quorum of its keepers, and that [stopped the roots after ordinary faults](returning-sealer-waits-for-removed-keepers.md).

**Left to try.** An emptied sealer could ask the nodes on its own machine, if it has any, and listen for the other sealers for some seconds before it believes one. Neither helps against someone who also cuts its machine off.
With five sealers or more, a leader could pass on the others' signed answers to a challenge, which one retired key cannot make.

**Tests.** `TestARetiredSealerMisleadsNoEmptiedSealer` and `TestARetiredSealerMisleadsNoSealerThatHearsNobodyElse`, which are expected to fail.
