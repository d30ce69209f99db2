# After a running sealer was replaced, a node went on reporting to it, and writes took up to 9 s
State: fixed
Kind: broken promise
Found by: an independent tester of the network, as a lead

**How it showed.** A paused sealer was resumed and replaced at once. Roots went on, but the next `put` took 6.3 to 8.9 s in 5 of 10 runs.

**Cause.** A node that has gone back to its own sealer still gets notices from its last home for three epochs, so it did not miss any. Those notices named the successor. But a key is checked only when a
connection opens or a message arrives, and the retired sealer sent none. So the node kept its connection to that process, whose relays the others refuse.

**Fix.** `Transport.Learn` closes a node's connections to a peer whose key has changed, and the node then leaves it as it leaves any dead home. Sealers keep theirs, over which they tell the retired one.

Counting only the home's notices as signs of life was the other option. A home sends none for an epoch that the node already has, so nodes would keep leaving one that is a little slower.

**Test.** `TestANodeLeavesASealerThatIsReplacedAndStillRuns`. On the real programs the `put` took at most 3.1 s in 12 runs.

**Cost.** None.
