# A killed sealer that had started after the leader does not count as stopped if its name also has a silent address
State: fixed
Kind: hang
Found by: an independent tester of the dialling

**How it showed.** Each of three sealers' names has a second address, whose packets are dropped. The third starts 5 s after the others, and follows. Later it is killed, so its port refuses.
The leader never logs that it counts as stopped. Another sealer restarts, and 20 s later a write is refused.
That was so in three runs of three, and in none of three on ee7c81b. [The manual](../../docs/faults.md#when-the-sealers-do-not-resume) says that a restart does not wait for a sealer whose port refuses connections.
It also shows if a follower has restarted on its name's second address, and the first has gone silent.

**Cause.** [An earlier fix](stopped-sealer-has-a-silent-address.md) judges a peer by the address of the last dial that succeeded (`Redialer`, in `internal/net/dial`).
But a stream serves both ways (`acceptStream`), so the leader uses the one that the late sealer opened, and no dial of its own has succeeded. The timeout then hides the refusal, as before.

**Fix.** With [keepers](../keepers.md) no sealer needs to count as stopped, so nothing depends on why a dial fails. The `Redialer` is gone.

**Test.** `TestRestartsBesideASilentMachineNeedNoOperator`, in which the third sealer's port never refuses.
