# `AwaitEarlierWrites` returned too early beside a stale node, if the client's clock was behind
State: fixed
Kind: wrong answer
Found by: a tester (a model), by reading, and then shown with scripted nodes
Test: `TestAwaitEarlierWritesGoesByNoStatementThatProvesOld`

**How it showed.** The client's clock was a minute behind, and the first statement that it got was a minute old, as a cut-off or lying node's can be. The call returned as soon as a true statement came.
An earlier write could then still be applied, after a later one of its key. `watch --into` relies on this wait.

**Cause.** The old statement seemed fresh, and the end of the wait was counted from it once and for all.

**Fix.** If a statement is dated further after the one before than the client has waited, by over 10 s, the wait starts again.
The sealers' dates are compared only with each other and with elapsed time, so the client's clock has no part in that.
