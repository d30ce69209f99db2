# A second sealer of three could be replaced before the first newcomer had ever run, which stopped all roots
State: fixed
Kind: hang
Found by: an independent tester of the sealers

**How it showed.** Two `join` commands 2 s apart both succeeded. Two seats then had empty disks, and nobody was elected.

**Cause.** The guard counted a seat as up if the leader had heard from it in the last 3 s, and the retired holder's replies counted for its successor.

**Fix.** The sealer commits an empty entry, and asks each of the others whether it has applied that and is [ready](ready-before-the-root-log-is-back.md). The ledger
refuses the reseating if another has come since, so two requests at once cannot both pass. One exception keeps a seat from staying empty for ever: a sealer
may still lack something that only the one to be replaced could have, if that one does not answer and [the operator calls it lost](paused-sealer-is-replaced.md).

**Test.** `TestReplacementNeedsTheOthersToSayThatTheyAreReady`, `TestNothingIsSealedUntilAReseatingIsSigned`. On the real programs the second `join` now exits with 4, and roots go on.

**Cost.** A refusal takes 3 s. Entries of the sealers' log have version 5.
