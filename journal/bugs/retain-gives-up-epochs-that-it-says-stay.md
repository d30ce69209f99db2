# After a pause of the roots, `retain` deleted epochs that were within the retention
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestAPurgeAfterAPauseGivesUpNoMoreWhileAnArchiveIsDown`

**How it showed.** A registry came back after 90 s, and one of its two archives did not. `retain 80s` said that epoch 4 stays. The running archive then began at epoch 10, though those between were under a minute old.

**Cause.** `retain` [passes through a shorter retention](purge-after-a-pause-keeps-the-value.md). It waited for that one to take effect everywhere, which takes about 13 s with an archive down. Each epoch that was sealed meanwhile let another expire. A command that was killed in that time left the shorter retention in force.

**Fix.** It sets the retention that was asked for as soon as the roster shows the first change. The wait for the second covers both.

**What is left.** An epoch that is sealed during the command's own round trips still costs one, and a kill in that moment still leaves the shorter retention. Only one change that names the epoch would end that, and it needs a new format.
