# An import that is run again elsewhere, within a minute, can be overwritten by the first run
State: open
Kind: lost data
Found by: the remainder of [a fix](rerun-import-is-overwritten.md)
Test: `TestKnownASecondLineWaitsAfterAnImportFromElsewhere`

**How it would show.** An import with several lines for one key is killed while a relay holds its writes. It is run again within their deadline, with another home folder. The relay then delivers an earlier line over the last. It has been seen only from the same home folder, before the fix.

**Why it is open.** The second run and the registry see exactly what they would if there had been no first run. So only a wait of 50 s in every import that repeats a key would close it, and that was judged worse. The manual says to let a minute pass.
