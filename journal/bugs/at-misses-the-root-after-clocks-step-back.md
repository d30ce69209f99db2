# After misdated roots, `--at` can choose the wrong root for a time when the clocks were right
State: open
Kind: wrong answer
Found by: a tester (a model)
Test: `TestAStepBackIsSeenThoughNoNodeNamesIt`, `TestATimeInAnOutageThatTheClocksWereSetBackOverIsRefused`, and for what is open `TestATimeThatOnlyAMisdatedRootClaimsIsRefused`

**How it showed.** The sealers' clocks were an hour ahead for epochs 15 to 17. `get --at` with a time in epoch 25 proved the value of epoch 14.

**Cause.** `RootAt` bisected the roots' times as if they only rose.

**Fix.** The client first learns every step back, and takes no node's word for that. Most sealers sign the list up to some epoch, and the client reads every later header from the root log's tiles, or as signed roots.
With no such list it reads them back to the time, and [if it cannot, it fails](at-needs-every-header-without-the-list.md). Between steps the times rise, so it then finds every pass of the moment.

It answers only if there is one pass. Clocks that jump ahead and are set right sign the same times as an outage after which they fall behind, so no choice among several is always right.
A pass is left out only for a date that no right clock gave: one in the future, or before 2024. So if the wanted root and the next are rightly dated, the answer is that root or a refusal.
A time that lies only in a gap is refused too, [if the log has a step back](at-answers-in-a-small-jump.md). [So is one while the latest root is dated in the future](../searching-by-time.md). Only Go and the commands search by time.

| Option | Why not |
|---|---|
| Each root signs the last step back | Every released verifier and witness would refuse the header |
| Times never step back | One misdated root would misdate all later ones, for as long as it was ahead |
| A list that two nodes give, and nobody signs | Built first. The search went wrong without sealers, before format 5, or if both left a step out |
| A pass that is longer than the step back beside it is a jump | Built first. It chose a misdated root for a time in an outage, after which the clocks fell behind |
| The last pass counts | It is wrong whenever the clocks were behind |

**What is open.** If the wanted root is itself misdated, and only another misdated root claims its time, the search gives that one. It is off by as much as the clocks were.
[No rule can end that](../searching-by-time.md#what-no-search-can-know), short of refusing every time.

**Cost.** Without most sealers, or before format 5, a search takes at least 338 more requests for each day since its time, at 2 s epochs. Otherwise it takes about ten more, and two for each step back.
After clocks were an hour out, an hour of rightly dated roots is refused too, once it has passed, and the error names the epochs in question. Two tests had required a guess there, and now allow the refusal.
Format 5: one new request to the sealers.
