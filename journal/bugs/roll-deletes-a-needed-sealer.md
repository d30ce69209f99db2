# `roll.sh` deletes a pod without a node while another pod's sealer is down
State: fixed
Kind: broken promise
Found by: a tester (a model), by reading
Test: `TestAnUpdateOfTheChartReplacesPodsThatCannotStart`

**How it showed.** Against Kubernetes' own controllers, the script deleted a pod whose node could not start while another's sealer was down. With real processes and three sealers, those two stops ended the roots. No release has this bug.

**Cause.** Such a pod [bypasses the disruption budget](roll-never-ends-a-bad-update.md), and the script asked only whether the nodes of the replaced pods listened.

**Fix.** It also asks each pod's sealer for `/readyz`. A pod goes if it runs no sealer, or if all other sealers, or most of all, are as fit as its own. So the least fit goes first, and no two wait for each other.
Asking that the others be ready would not do: sealers that have lost their majority are all unready until enough nodes are back.

The test stands in for `kubectl exec`. The script's question was tried by hand on real sealers that were ready, unready and down.

**Cost.** One `kubectl exec` for each pod, before such a deletion.
