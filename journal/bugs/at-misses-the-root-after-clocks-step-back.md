# After misdated roots, `--at` can choose the wrong root for a time when the clocks were right
State: open
Kind: wrong answer
Found by: a tester (a model)

**How it showed.** The sealers' clocks were an hour ahead for epochs 15 to 17. `get --at` with a time in epoch 25 proved the value of epoch 14.

**Cause.** `RootAt` bisected the roots' times as if they only rose.

**What is fixed.** The search bisects wherever the times are known to fall. It cannot see every such step for itself, so from format 5 on the sealers list them, from the roots that they check after each start.
The client takes that list from two nodes, and checks each step against the signed roots. Between steps the times rise, so it then finds every pass of the moment.

A pass that is longer than the step back beside it is the jump of the clocks, and is dropped. If several others remain, the search is refused, and the error names their epochs.
Choosing the last was wrong whenever the clocks had been *behind*. No choice is always right: clocks that jump ahead and are set right sign the same times as an outage after which they fall behind.
A time that lies only in a gap is refused too, if a step back of over 10 s could pair with that gap.
Only Go and the commands search by time.

| Option | Why not |
|---|---|
| Each root signs the last step back | Every released verifier and witness would refuse the header |
| Times never step back | One misdated root would misdate all later ones, for as long as it was ahead |
| The client reads every header | That is 169 requests for each day of the registry's age, at 2 s epochs |
| The client requires a list that the sealers have signed | `--at` would stop working without sealers, and with every registry that is not finalized |

**What is left.** While no sealer answers, before format 5, or if both nodes leave a step out, the search goes by the steps that it happens to see. It may then end at a misdated root whose signed time fits.
So it does for a time in an outage after which the clocks fall behind, which a second tester showed.

**Tests.** `TestATimeIsFoundBesideMisdatedRoots`, `TestATimeAtWhichTheClocksWereWrongIsRefused`, `TestATimeThatTwoRootsHaveNeverLeadsToTheMisdatedOne` and `TestEverySealerTellsWhereTheTimesSteppedBack`. `TestAStepBackIsSeenThoughNoNodeNamesIt` is expected to fail.

**Cost.** Up to four more requests, and two for each step back. Three silent nodes of the four delay a search by 3 s. A time within an outage, or before the first root, takes up to three times as many requests.
Format 5: one new request to the sealers.
