# No alert reported a sealer that was behind or had lost data, or a pin without a copy
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's tools, reading the rules

**How it showed.** With `cluster_sealers_down` or `sealer_lost` above zero, and every process answering Prometheus, no rule fired.

**Cause.** No rule used those metrics, and only `status` showed a pin without a copy.

**Fix.** The rules `SealerDown`, `SealerDataLost` and `PinWithoutCopy`, and the metric `cluster_pins_without_copy`.

**Test.** Three cases in `deploy/alerts_test.yml`, and `TestOnlyPinsWithoutACopyAreCounted`.

**Cost.** A sealer that has stopped raises both `ProcessDown` and `SealerDown`.
