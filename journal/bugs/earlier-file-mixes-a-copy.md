# The import of a watch's file that ends before what the copy has leaves a mixture
State: open
Kind: wrong answer
Found by: a tester (a model), as the remainder of [the same bug in a pipe](earlier-until-mixes-a-copy.md)
Test: `TestKnownACopyIsExactOrStops`

**How it shows.** A state is put back, and prints a file with an `--until` before the epoch that the copy has reached. Its import exits with 0. The copy then has the older values of that file's keys beside the later ones of the others, which the source had at no epoch.
Importing an old file again does the same. The copy is exact again once the files up to its epoch have been imported.

**Cause.** Files may be imported again, since that mends a copy whose registry was recovered. `import` cannot know whether the later ones will follow.

**Why it is open.** It could pass over the steps that the bookmark shows to be in the copy, and write only those that were lost. Importing a file again would then no longer put back records that somebody had changed by hand, which the last release does. That was not built.
