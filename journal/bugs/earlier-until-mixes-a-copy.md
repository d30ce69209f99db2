# A pipe with a state that was put back and an earlier `--until` left a mixture
State: fixed
Kind: wrong answer
Found by: a tester (a model)
Test: `TestAStateThatWasPutBackMayNotEndBeforeWhatTheCopyHas`

**How it showed.** The copy had `a` = 3 and the later key `b`. The state was put back, and `watch --until E | import -` ran to the epoch at which `a` was 2. Both exited with 0, and the copy had `a` = 2 beside `b`.

**Cause.** `--into` refused such a run, but `import` did not know where a run would end.

**Fix.** A watch's first line says so, and one check serves both. It refuses before anything is written. A watch of release 17d23150 does not say it, and is not checked.

[Files can still do this](earlier-file-mixes-a-copy.md).
