# A new Go client's reads fail if thousands begin at once, and no relay has all the witnesses
State: fixed
Kind: broken promise
Found by: an independent tester of the fix for the slowest witnesses

**How it shows.** Each of two relays had one of two witnesses, which answered it in 0.05 s. A new client began 10,000 reads with `StartGet`, and 9,967 failed after 30 s. 5,000 took 28 s, and 1,000 took 5 s.
Before [that fix](slowest-witnesses-outlast-reads.md) the 10,000 passed in 4.6 s. They pass in 2.2 s if the client has finished one read before.

**Cause.** With witnesses, `beginRead` (`client/read.go`) no longer has one read fetch a first root for all. So each runs `askRelays` before `divided` is set, and begins with a request that the relay refuses after 1 s.
A relay gets 256 connections, and so 256 such requests a second. The second request of each read, which would pass, waits behind all the first ones. No read looks at `witnessing.newest` again meanwhile.

**Fix.** One read fetches a first root for all again.

**Test.** `TestFirstReadsShareOneWitnessedRoot`. With the real programs all 10,000 reads pass.

**Cost.** A first read [waits for witnesses twice](slowest-witnesses-outlast-reads.md) again.
