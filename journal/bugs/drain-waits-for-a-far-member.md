# `drain` did not end while a shard was written, if the member chosen to lead it was always the last to attest
State: fixed
Kind: hang
Found by: an independent tester of the core

**How it showed.** With one node 200 ms from the others, the drained node still led several shards after 55 s.

**Cause.** A hand-back needs the successor's attestation of the very cut that the seal has, and the near backup always made a later one sealable.

**Fix.** If the primary is being drained, is unfit or holds up a move, and has outrun its successor twice, the next seal leaves that cut out and hands the shard over.
A preferred member that merely returns gets no such help, since it may be late because it is overloaded.

**Test.** `TestDrainedPrimaryHandsOverToAMemberThatIsAlwaysLate`. On the real programs the drain now ends.

**Cost.** The writes of that one cut are sent again, and take an epoch longer.
