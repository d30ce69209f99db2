# A sealer that was cut off kept `KeepersScarce` from firing
State: fixed
Kind: broken promise
Found by: a tester (a model)

**How it showed.** Two sealers reported too few keepers, and the third, which was cut off, its last count. No alert fired, and a restart then stopped the roots.

**Cause.** The rule took the greatest count, fresh or not. It was the only rule over sealers without a test of freshness.

**Fix.** It takes the least of the fresh counts, so a sealer that has yet to count hides nothing either.

**Test.** The case `KeepersScarce` in deploy/alerts_test.yml.

**Cost.** None is known.
