# An update of the chart takes a second machine down
State: fixed
Kind: broken promise
Found by: a model that tested the operator's tools

**How it showed.** A rollback during an update, or an update after an eviction, left three pods of five, and writes were refused.

**Cause.** With pods that start in parallel, the controller's rolling update waits only for those above the one that it deletes, and ignores the disruption budget.

**Fix.** The chart's strategy is `OnDelete`, and `deploy/roll.sh` evicts the outdated pods, which goes through the budget. Starting pods in order is no cure, since none is ready until most are up.

**Cost.** An update takes a second command.

**Test.** `TestAnUpdateOfTheChartTakesOnePodAtATime`, on Kubernetes' own controllers.
