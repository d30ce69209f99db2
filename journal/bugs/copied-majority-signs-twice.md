# Copies of most sealers, started while the originals run on unheard, give an epoch two roots
State: limit
Kind: wrong answer
Found by: reading the code, and then shown in the simulation

**The limit.** Copies of machines that alone make a quorum of sealers and of keepers are a second registry. [The threat model](../../docs/threat-model.md#old-disks-and-copies) states this.

**How it showed.** Two machines of three, each with a sealer and a node, are cut off together and run on. Copies of both are started beside the third. Both sides seal, and show their nodes different
roots for the same epochs. No disk is lost or old, so this breaks the promises that an epoch has one root, and that one of two copies exits.

**Cause.** The originals are a majority that sees no start, and so calls no roll. The copies call it, and every node answers: the third machine's, and the two that were copied.

**Why no fix seemed possible.** No message passes between the sides, so each acts as in a history without the other.

| Side | Sees the same as when | And must then |
|---|---|---|
| The originals | the third machine is cut off | go on, as the side with most sealers |
| The copies and the third | two machines lose power and restart | go on, since every sealer and node is up with its own disk |

A lease does not help, since the originals renew it among themselves, and [nodes that record the sealers' boots](stale-twin-beside-half-of-the-nodes.md) are copied too.
To stop the first side is to bear no fault of one machine. To stop the second needs an operator's word after each such power cut, which whoever started the copies would give as well.
Only something that cannot be copied with a disk tells the histories apart, such as a counter in hardware, or a party outside the registry that each seal would wait for.

**Cost.** Writes that one side has acknowledged are missing on the other.

**What was closed.** With [keepers](../keepers.md), the originals seal only while most keepers mark their log, and the copies start only with the promise of two thirds. So the argument above holds only where the copied machines alone
make a quorum of keepers: two machines of three, or three of five with five sealers. That is now a limit in [the threat model](../../docs/threat-model.md#old-disks-and-copies), which has the bound for each size. The wrong guess was that a party which each seal waits for must be outside the registry.

**Tests.** `TestCopiesOfTwoRunningMachinesGiveNoEpochTwoRoots`, and for the limit `TestCopiesOfTwoMachinesOfThreeAreTwoRegistries`.
