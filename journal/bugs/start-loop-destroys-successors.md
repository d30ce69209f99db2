# Repeating the manual's start loop destroyed the keys of sealers that had been replaced on their own machines
State: fixed
Kind: lost data
Found by: an independent tester of membership

**How it showed.** Each sealer was replaced on its own machine, and the first folders were unpacked again. After the next restart nothing could sign a root.

**Cause.** A successor's folder has its predecessor's name, and the manual's `tar -x` put the retired keys over the only copy of the new ones.

**Fix.** Both of the manual's `tar` lines have `--skip-old-files`. The program cannot keep another from overwriting its keys, so a script that copied the old line still can.

**Test.** `TestTheManualOnSixMachines` runs the new lines, but does not repeat the loop. The script that showed the bug took its flags from the manual, and the registry returned from its restart.

**Cost.** The lines need GNU tar. After a transfer that broke off, delete the folder before sending it again.
