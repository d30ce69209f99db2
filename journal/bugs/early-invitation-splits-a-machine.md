# A second invitation for a new machine ignores the domain of the first, so shards get two replicas on that machine
State: open
Kind: broken promise
Found by: an independent tester of the operator's tools

**How it showed.** `invite HOST --domain rack-4`, `invite HOST --port P`, and then both joins. One node was in `rack-4` and the other in the domain `HOST`. Stopping that machine took the quorum of 2 of 16 shards.

**Cause.** [The earlier fix](two-replicas-on-one-machine.md) is in `invite` alone, and `Machine.Among` (`app/registry/machines.go`) sees only processes that have joined. `Ledger.join` takes the place as it was when the invitation
was made. `init --machines` has the same gap: of two lines for one host, one that leaves `domain` empty is in another domain (`Spec.planPeers`).

**Test.** The tester's script, among the known issues. The control makes the second invitation after the first join.
