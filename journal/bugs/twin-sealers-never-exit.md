# Copies of sealers ran beside their originals for ever
State: fixed
Kind: broken promise
Found by: a tester of sealers and witnesses, which is a model

**How it showed.** All three sealers were cloned to other addresses. After two minutes all six ran, two originals were unready, and nothing named a twin.

**Cause.** A twin was found out only by a leader that swapped the two in turn. A leader's copy never calls its own name. It took over the others' connections to that name, so their surveys did not reach the leader either.

**Fix** (`daemon/twin.go`). Each sealer visits its own address once a second, and asks for a number that the process drew at its start. If another process with its key answers four times in a row, it exits with 4.
So the one that goes on is the one that peers can find. A copy whose machine resolves that address to itself cannot see the original this way, and is left to [the leader's swaps](both-twins-of-a-sealer-exit.md).

**Test.** `TestCopiesOfAllSealersRunBesideTheOriginals`.

**Cost.** One TLS handshake a second on each sealer. No new message: an earlier release refuses the visit, which counts as no answer.
