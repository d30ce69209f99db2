# One run of `bench` counted 21 wrong answers that nobody could trace, and long runs ran out of memory before they compared anything
State: fixed
Kind: broken promise
Found by: a benchmark run, and an independent tester of the manual

**Cause.** The report had only a count, and the comparison kept every event in memory, over 16 GB after 30 minutes at 40,000 writes a second.

**Fix.** The first hundred wrong answers of each sort get their key, their epoch, what was shown and what had been acknowledged. Events are still hashes, so the keys
and values are found afterwards by going through the load again. Events and ranges go to a temporary file, and are judged one part in 256 at a time. Dropping events as epochs pass
would still have needed each key's last write, and most writes are of new keys. A made-up record of that long run now peaks at 1.0 GB, with a file of 3.1 GiB, and is judged in 98 s.

A trace that preloaded one key twice gave a false wrong answer, since both lines were entered as sealed in one epoch. Only a key's last line is now sent.

**The 21.** That run's data is gone, so its cause cannot be proven. It had been put down to a second `bench` on the same keys, and that does give such counts: on a sound registry
one round alone gave 0, and two at once gave 169 and 118. Of the 200 described, 197 were "a value that this load never writes to the key", and 3 were absences.

Alone for 30 minutes on five machines' folders, at 2,000 writes a second, through 38 kills and 39 pauses of nodes and sealers, it gave 0 wrong answers
in 900,000 reads and 3,267,095 sealed writes. A full audit then passed. That is a twentieth of the rate of the long runs.

**Tests.** `TestEachWrongAnswerHasItsEvidence`, `TestALongRunIsJudgedWholeFromLittleMemory`, `TestATracePreloadsOnlyAKeysLastLine`.

**Cost.** The load machine writes about 2 MB a second to `TMPDIR` at 40,000 writes a second.
