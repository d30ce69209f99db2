# After a power cut, a watch's file could fail every import
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestAWatchsFileIsReadWhereverARunWasCutOff`

**How it showed.** A power cut on ext4 left zeros in the file to which a watch appended. In its first line they had the whole file refused, and over 8 MiB of them made every import exit with 1.

**Cause.** Both checks came before the one that [passes over a torn line](killed-watch-spoils-its-file.md).

**Fix.** The first line is mended like any other, and a line keeps no more zeros in a row than twice the largest value has.

**Cost.** None.
