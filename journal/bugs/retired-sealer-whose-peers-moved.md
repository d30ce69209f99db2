# A retired sealer ran on if the sealers that it knew had all moved or gone
State: fixed
Kind: broken promise
Found by: an independent tester of sealers

**How it showed.** One sealer had been moved. A machine was then off while its sealer was replaced and both others got new addresses. When it returned, its node served, but its retired sealer waited for ever.

**Cause.** It asks the sealers at their old addresses. It [read its neighbours' folders](retired-sealer-returns-for-ever.md) only while it knew of no change of seats, and only those with the same bytes as their registry key.

**Fix** (`daemon/introduce.go`). A sealer that is not ready hears the [signed seats](misled-sealer-misleads-the-leaderless.md) from its neighbours' folders, and from one of the nodes in its log, by chance.
It stops if the successions have retired its key. The folders alone did not do: in random runs, retired sealers with a machine to themselves still ran on.

**What is left.** One that has no neighbour, and finds neither a sealer nor a node where it knew them, cannot be told. It is refused everywhere, and `ready` fails on its machine.

**Test.** `TestARetiredSealerThatFindsNoOtherHearsItFromTheNodes`. On the real programs it now stops.

**Cost.** While a sealer is not ready, it reads its machine's `process.json` files and visits one node every 5 s. A node shows the signed seats to any holder of a certificate.
