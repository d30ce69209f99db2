# Restarting a machine while one of its nodes is drained moves all that node's replicas out of their site
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** Of three sites with two nodes each, one had both on one machine. One of those was drained, and the machine was stopped for 10 s. All 64 shards of that node
got two members in one site, for up to 27 s after the machine was back, and were copied twice.

**Cause.** [The earlier fix](drain-beside-restart-shares-a-site.md) lets only a lost member be replaced against the rule of sites. But `host.lost` (`sealer/planner/survey.go`) holds for a draining
node as soon as it is down, without `--replace-after`. So `rescue` takes any site while the site's other nodes are away too.

A site whose other node was empty also stopped counting as soon as that node was down.

**Fix.** A node is lost, and a site stops counting, only after `--replace-after`. A draining node that is down is still replaced at once by a node that keeps the sites apart.

**Test.** `TestADrainWaitsForItsSiteToRestart` and `TestADrainWaitsForAnEmptyNodeOfItsSite`, and `TestADrainEndsThoughItsSiteNeverReturns` against waiting for ever.

**Cost.** If the rest of its site is down too, draining a dead node no longer hastens its replacement.
