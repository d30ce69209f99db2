# `roll.sh` takes a sidecar's state for that of the pod's own container
State: fixed
Kind: hang
Found by: a model
Test: `TestAnUpdateOfTheChartReplacesPodsThatCannotStart`

**How it showed.** Where a mesh adds a container to each pod, outdated pods in which Shardroot could not start counted as running. The script then tried to evict them, which the disruption budget refuses while several are down.

**Cause.** It read the start times of all of a pod's containers. With two that ran, the second time was even taken for the name of another pod.

**Fix.** It reads only the container named `shardroot`. Every pod in the tests against Kubernetes' controllers now has a sidecar.
