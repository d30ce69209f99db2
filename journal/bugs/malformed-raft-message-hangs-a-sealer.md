# A malformed raft message from another sealer sent a sealer into an endless loop, or made it panic
State: fixed
Kind: hang
Found by: a fuzz test of raft's messages

**How it showed.** Only in the test: of its first 20 runs of 30 odd messages, one never returned and one panicked. No sound sealer sends such messages, so it takes
a sealer that is dishonest or has bad memory. Nodes and clients cannot send them.

**Cause.** Raft trusts its peers' messages to be its own work. `Group.step` recovers from a panic inside `Step`, but these harmed raft's state, and showed later. After
one, raft had work ready for ever, so `advance` never ended. The largest term wrapped to 0 at the next campaign, which panicked in `Tick`.

**Fix** (`consensus/messages.go`). A message that raft could not have made is dropped: entries that are not consecutive, whose terms fall or pass the
message's, or that would change the voters; a snapshot with other voters; terms and indexes over 2^63. A wider `recover` would not have ended the loop.
A well-formed lie can still stop a sealer with an error, or use up the terms. Raft is not meant to withstand those.

**Test.** `TestNoRaftMessageMakesASealerPanic` has 4,000 seeded runs against a follower, a candidate and a leader. `FuzzRaftMessages` ran 85,000 more.

**Cost.** One pass over the headers of each message's entries.
