# An operator's command buries a sealer's reason, or loses it if another sealer is down
State: fixed
Kind: broken promise
Found by: an independent tester of the operator's fixes

**How it showed.** With one node of three up, `pin` began with `no sealer confirmed the request`, though the epoch was pinned. If the last sealer to be asked was down, only the failed connection was named.

**Cause.** `visit` (`app/operator/operator.go`) kept the last error, whether an answer or a failure to connect.

**Fix.** It prefers the last answer, and gives it the first line.

**Test.** `TestASealersReasonComesFirstThoughTheLastSealerIsDown`.

**Cost.** None.
