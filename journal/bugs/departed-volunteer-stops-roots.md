# After a volunteer had left, the death of one machine in three stopped all roots
State: fixed
Kind: hang
Found by: a tester (a model), on real processes
Test: `TestRootsOutliveOneMachineOfThreeAfterAVolunteerHasLeft`

**How it showed.** Three machines admitted a volunteer, who later left for good. Then one of the three died, and no root came until it returned or the operator gave `--lost`. Without the volunteer, they bore that death.

**Cause.** The volunteer was a fourth failure domain, so it became a fourth keeper, and an entry then needed three. A committee [keeps its limits when it shrinks](shrunken-committee-forks.md), so the absent volunteer stayed for ever.
With `--domain-per-host`, 21 volunteers would have left a committee of ten that needs eight, and roots would have stopped with no death at all.

| Option | Against |
|---|---|
| Let the committee forget a node that has been given up | The silence of the operator's own nodes would again make a fork easier. Roots would also still stop in the five minutes before that |
| Let a volunteer stand in for a silent keeper, without growing the committee | If the cut then moves to the volunteer and another machine, roots stop where they would have gone on |
| Take keepers only from the sealers' domains | A registry with hundreds of its own nodes would have the limits of three machines |
| **Leave volunteers out, unless the other nodes are in fewer than three domains** | An operator who admits its own machines by an invitation for many gets no more keepers from them |

**Fix.** The committee is the one that the registry would have without volunteers. Only the leader chooses it, so that needs no new format.

The ledger did not know who was a volunteer. A node's `Tenure`, which format 6 stores and only sealers used, now says so. The sealer that answers a join sets it by a second amendment, which 17d23150 applies alike, before it gives the node its certificate.

**What is left from 17d23150.** A volunteer that joined through a sealer of that release has no such mark. It is known by the domain of its invitation for as long as that is open and [has admitted a node without the mark](own-bulk-invitation-makes-volunteers-keepers.md), and not at all with `--domain-per-host`. The changelog has the step: remove those nodes, and let them join again.
