# A backup that sent its refunds just early enough slowed its primaries' publishers for ever
State: fixed
Kind: security
Found by: reading the code

**How it showed.** In the simulation, with refunds held for 3.5 s, senders had a quarter of their room after 50 s. It was not run on the real programs.

**Cause.** A primary gave up on a backup only when one batch was owed for 6 s.

**Fix.** It also gives up on one that alone has been overdue for 30 s, until that has kept up for four times as long. A liar cannot be told from a slow link, so the time is all that can be bounded.

**Test.** `TestABackupThatIsAlwaysAlmostTooLateIsGivenUp`.

**Cost.** An honest backup that is too slow for a lasting load drops batches after 30 s, and is repaired.
