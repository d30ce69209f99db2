# If a power cut empties every machine's first folder, the manual's steps do not start the registry
State: fixed
Kind: hang
Found by: an independent tester of the operator's fixes

**How it showed.** Every file of every first folder was empty before the first start. After [the steps for a lost disk](../../docs/operations.md#a-lost-disk) the processes ran, but no root came in two minutes.

**Cause.** [Those steps](power-cut-empties-first-folder.md) spared all empty files within `data/`, and so kept each sealer's empty founding log. Each sealer waited to catch up from another.

**Fix.** They delete a sealer's empty `data/log` too, so `tar` brings it back. The live log is `data/raft/log`, and is left alone. The manual also says to start all such machines before waiting for one.

**Test.** `TestTheManualMendsFirstFoldersThatWereAllEmptied` runs the manual's own lines.

**Cost.** None.
