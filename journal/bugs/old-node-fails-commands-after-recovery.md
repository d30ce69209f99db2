# After a recovery, one surviving node made a quarter of all commands fail
State: fixed
Kind: broken promise
Found by: a tester (a model), on real processes
Test: `TestTheLossCasesOfBothClients`, and `js/test/losses.test.js`

**How it showed.** New commands exited with 1 and reported a loss, though they had used nothing that was lost.

**Cause.** A new client took the old node's last root for its own use, and then met the hand-over. Any root or statement that it had taken counted as seen.

**Fix.** An epoch counts only once the caller has been given it, or has given it in a saved state. One function notes that, and reports a loss once for each hand-over, even if the hand-over came first. Both clients also post the hand-over to the old node, which then stops. They post to each node at most once a minute, and to at most 16. In Go, `Close` waits up to a second for that.
