# A recovery soon after a new volume lost up to a minute of roots
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestWhatIsReportedAsBackedUpCanBeRecoveredWhole`

**How it showed.** The registry was lost some seconds after its archive had begun a volume. The recovered one lacked 24 roots, and a watch that had saved one of them never went on.

**Cause.** A recovery took the roots since the last block only from the run that gave the base. The earlier ones were in the run before.

**Fix.** It takes them from [any run](../survey-and-deletions.md). An epoch is whole only if blocks or segments have every root up to it, and a run stays until its roots are elsewhere.
