# `/readyz` turned 503 on every node once the sealers stopped, so a load balancer dropped nodes that still served reads
State: fixed
Kind: broken promise
Found by: an independent tester of the manual

**How it showed.** About ten seconds after most sealers had stopped, on nodes that proved the newest epoch.

**Cause.** One check served both load balancers and `ready`, which must not pass a node that is cut off.

**Fix.** `/readyz` fails only if the node knows that it is behind, as reads do. `ready` also requires that each process gets new epochs while it watches, and that a node's disk is
neither full nor hung: such a node passed before, although it can count in no quorum.

**Test.** `TestNodesStayInALoadBalancerWithoutSealers`, `TestReadyNeedsTheProcessItselfToMakeProgress`.

**Cost.** A node that reaches no sealer at all stays in a load balancer, serving the last epoch that it has. `/v1/stats` has one more field.
