# Retiring every seed by the manual left all configs unable to find the registry
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** After the first nodes were all drained and removed, no command found the registry, the operator's included.

**Cause.** A config knows only the nodes that `init` listed, and neither `remove` nor its part of the manual looked at that.

**Fix.** `remove` refuses a seed of its config unless another seed answers, and names nodes to put in. The procedure has that step.
Other copies of a config are out of its reach, and a seed under another name than the node's URL is not recognised as that node.

**Test.** `TestTheLastSeedIsNotRemoved`.

**Cost.** `remove` fetches the members and the map first.
