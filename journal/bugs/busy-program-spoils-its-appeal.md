# A busy TypeScript program dropped its appeal, or put off its refusal by half a minute
State: fixed
Kind: broken promise
Found by: a run of all the tests on a crowded machine
Test: "a program that is busy during a backup's handshake still appeals" and "a program that is busy during an appeal does not take the backup to hold it"

**How it showed.** "A write is not refused while its last signature can be sealed" ended as `refused`. Six copies of that file on one core repeated it four times.
In the same run, a shard with two paused members took 23 beats to refuse, where ten are allowed.

**The outcome was true.** In each of the four, the backup had received nothing and no shard had decided the write. The publisher had failed to appeal, and then rightly proved that the write had expired.

**Cause.** An appeal has two timers, and both went by the wall clock. A program that was busy ran them before it had read what the backup had sent.

- After 1 s without a handshake, the backup counted as down. So a censored write was refused, though a sound backup would have had it sealed.
- After 1.5 s without a refusal, the backup counted as holding the write, which was then signed again for four spans. That fits the 23 beats, but that run left no trace.

**Fix.** Both count the time for which the program has waited, as its other timers for the network do (`js/src/waiting.ts`). The six copies then all sealed the write.

**Cost.** A program that never waits gives a silent backup 3 s, not 1 s.

**What is left.** The four tests of ten beats share one thread, and need about 5 s of CPU in their 16.5 s. With eight busy loops on their two cores, one run before the fix took up to 12 beats and one after it passed.
Those 12 beats had another cause: the calls took over a beat to make their first signatures. No timer can mend that.
