# A rollback never replaces two pods that cannot start
State: fixed
Kind: broken promise
Found by: a model that tested the operator's tools
Test: `TestAnUpdateOfTheChartReplacesPodsThatCannotStart`

**How it showed.** Two pods had a bad value. After `helm rollback`, `roll.sh` waited for ever.

**Cause.** The disruption budget let neither go while the other was down.

**Fix.** The script deletes an outdated pod in which nothing runs. Where only the node keeps ending, as with too little memory, the sealer may still be needed, so such pods go in turn. Letting the budget evict every unready pod would be unsafe, since one may be serving while its startup probe waits.
The test has no containers, so it stands in for `kubectl exec`.

**Cost.** None.
