# The right to a first start could outlast its day, and stayed in the folders that a chart's operator kept
State: fixed
Kind: wrong answer
Found by: a tester (a model), by reading the code and the manual

**How it showed.** A sealer whose clock was behind, by any amount, took an expired right as valid. So did all if the clock of `init` had been ahead. And the steps for Kubernetes ran nothing that ends the right in the kept folders.
Either left [a second log](first-folders-restart-the-log.md) open to an operator who lost every disk and repeated the first start.

**Fix.** A right counts only in the two days before its end, and the chart's steps delete it. [The design](../first-start.md#what-a-tester-narrowed) has what is left.

**Tests.** `TestTheRightToAFirstStart` failed without the first part. The chart's tests require that no right is kept.
