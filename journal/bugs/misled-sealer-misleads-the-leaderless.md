# A sealer that a retired one has misled passes the false seats to sealers that have no leader
State: open
Kind: security
Found by: reading the code

**How it showed.** In the simulation a starting sealer was told that a stranger had another's seat, as a retired sealer can tell one that is back from its first folder. That other then restarted,
heard it from the first, and took itself for retired. By reading, real sealers would record such seats in their folders, and so seal nothing more.

**Cause.** Sealers believe each other about seats (`learnSeats` in `sealer/amend.go`), and a tenure proves nothing.

**What was tried.** A sealer with a living leader now believes only that one, and the leader stops hearing the misled, and then [corrects it](retired-sealer-captures-first-folder.md). That leaves a start or an election in between.
Asking for a longer chain of successions with the seats was thought through, and not built: a new address has no succession, so sealers without a leader could no longer tell each other of one.

**What is left.** Each seat's address and key should be signed by the holder's key in the chain, and ordered by its place there. A retired sealer could then claim only its own past seat.

**Test.** `TestAMisledSealerDoesNotMisleadOneThatStarts`, and for the part that holds `TestALeaderMissesAMisledSealerAndDoesNotBelieveIt`.
