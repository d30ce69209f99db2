# A read error that passed, while a sealer started, made it replace its intact log with an empty one
State: fixed
Kind: lost data
Found by: a review of the code, and then shown on the programs

**How it showed.** Three sealers started while reads of their logs gave EIO for 3 s. Each log shrank from 4,500 bytes to under 200, and the registry never sealed again.

**Cause.** `Open` took an unreadable log for a short one, and wrote what it had read over the file.

**Fix** (`consensus/reading.go`). A log that is unreadable, damaged or missing is *spared*. The sealer goes on as a learner that writes nothing, and while it has
no leader it reads the file again every second. If that succeeds it starts afresh from the file, in the same process. The file is replaced only by a write that holds
an entry of a leader's own term, and so everything committed. A sealer with a bad sector thus still answers its peers' polls, and is back as soon as they have a leader.

Its answers are not durable meanwhile. That is safe because its next start is a new boot, after which nobody counts what the old one said. Exiting on the error was simpler, but
one bad sector would then keep all three sealers down after a full stop. `--trust-disk` gives up a missing or damaged log, and never an unread one.

A flipped bit in a record's *length* passed for a torn end, so the sealer dropped the rest and voted. An intact record after the break now marks it as damage.

**Tests.** `TestLogsThatCannotBeReadForAWhileLoseNothing`, `TestAFirstStartOutlastsReadErrors`, `TestASealerWithABadSectorRejoins`, `TestADamagedLogStaysUntilItIsReplaced`, `TestLoad`.
In the rerun the logs kept their sizes, and the record was proven.

**Cost.** None on a sound disk.
