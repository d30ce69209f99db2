# A pod is evicted beside one whose sealer is down
State: fixed
Kind: broken promise
Found by: a model that tested the operator's tools
Test: `TestAMachineWithoutItsSealerFailsItsProbeWhileRootsGoOn`, `TestAMachineFailsItsProbeOnlyBesideOthersThatPass`

**How it showed.** One pod's volume filled, and its sealer kept ending. The pod stayed ready, so an update evicted another, and roots stopped.

**Cause.** After its start, a pod's readiness said only that its node served reads.

**Fix.** The chart's probe also fails while the pod's sealer is down or its node takes no writes, so the disruption budget holds back updates and drains of hosts alike.
Readiness also decides who gets reads. A probe that failed on every full volume would end all reads when all volumes fill, so it fails only while others carry on.
Having `roll.sh` ask before each eviction would not have covered a drain.

**Cost.** Each probe asks the sealers for the status, and such a pod gets no reads from the Service.
