# `DataDamaged` does not fire for damage that a start finds, if the run before had counted as much
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** Under Prometheus with the shipped rules, a node was stopped, one table was cut short, and it was started. It logged the damage, and `damaged_replicas_total` was 2. When that
happened again, the counter was 2 once more before the next scrape, and no alert fired. [The manual](../../docs/troubleshooting.md#alerts) says to replace the disk if the alert repeats, and it is the repeats that are missed.

**Cause.** The rule in `deploy/alerts.yml` is `increase(shardroot_damaged_replicas_total[10m]) > 0`. A start counts its damage before it is first scraped, so Prometheus sees neither a zero nor a reset.
[The earlier fix](damage-at-start-raises-no-alert.md) made the start count. By the same rule, Prometheus sees no rise in a node that was down for over ten minutes, whatever it had counted before.

**Fix.** Nodes export `serving_seconds`, and the rule also fires on any count in the first ten minutes of that. No other rule takes the increase of something that a start counts.

**Test.** A second case of `DataDamaged` in `deploy/alerts_test.yml`. The tester's script and its control pass.

**Cost.** One more series for each node.
