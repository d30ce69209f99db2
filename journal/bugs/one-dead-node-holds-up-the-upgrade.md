# One dead node of nine held up the first start after an upgrade
State: fixed
Kind: broken promise
Found by: a tester of the operator's tools, which is a model

**How it showed.** Three machines of three nodes were upgraded from b9282241, and one node did not return. Sealing waited for it, though the start was said to need two thirds of the nodes.

**Cause.** The first committee had one node of each failure domain, drawn by lot, and a founding needs all of three.

**Fix** (`FirstCommittee`). An upgrade draws from each domain in turn until it has all nodes that have run, or 24. The leader shrinks that to one of each domain, once it knows which of them answer.

**Test.** `TestAnUpgradeNeedsOnlyTwoThirdsOfTheNodes`.

**Cost.** For those seconds several keepers share a domain, so one machine with half of the nodes could stop roots by failing.
