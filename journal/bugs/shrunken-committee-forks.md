# A committee that had dropped its silent keepers let fewer faults give an epoch two roots
State: fixed
Kind: wrong answer
Found by: the simulation and reading the code, and then shown on real processes

**How it showed.** Of five machines, two were down for a few seconds. Copies of two others, each with a sealer, were then started while the originals ran on, cut off. Both sides sealed: on real
processes epochs 21 and 24 had two roots. In the simulation nine machines forked likewise, and 5, 9 and 12 nodes forked when the sealers went back with as many keepers as their size allows.
And nodes that went down one by one before a full stop left three keepers, all of which a founding needs, so that one dead node stopped sealing until an operator came.

**Cause.** Silent keepers were dropped down to three, and every quorum went by the number that was left. So the silence of nodes, which is no fault of any disk, gave any registry the limits of three machines.
The last release forked under such copies at any size, but no release has had this code.

| Option | Against |
|---|---|
| State the limits by the committee at the time | An operator cannot know that number when a disk is restored |
| Never shrink | A full stop with two nodes of five down would wait, and so would roots after three deaths among six. The last release went on in both |
| Shrink only to sizes that bear as much | 12 and 24 keepers could not shrink at all |
| **Shrink, and keep the limit** | Roots need more nodes than before: three of 6 to 11, or four beside five sealers, and eight of 24. It is never more than without shrinking |

**Fix.** A committee remembers its full size, which only an operator's changes lower. That size says how many may go back, and whether the sealers' marks may make up for keepers. The quorum that keeps an entry grows until
it shares one more than that with every founding quorum. Shrinking ends while both quorums can spare a keeper, and while most sealers' machines are no quorum. A silent keeper fills the place, since it may be the one that returns.

**Tests.** `TestCopiesOfMostSealersMachinesGiveNoEpochTwoRoots`, `TestTheLastKeepersMayGoBackWithAllTheSealers` and `TestATenthOfTheNodesNeverReturnsFromASlowFullStop` failed in 10 of their 18 cases.
`TestShrinkingLowersNoLimit` checks every size.
