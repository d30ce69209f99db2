# An interrupted keep-history did not say that it had taken effect
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestKeepHistorySaysWhatIsKeptThoughItFailed`

**How it showed.** Ctrl-C in the command's last two seconds printed only "context canceled". But the history had begun, which cannot be undone, and no config listed it.

**Cause.** `Operator.KeepHistory` returned the error of its last wait as it was.

**Fix.** After any failure it asks the sealers for the state of its prefixes, opens those that are closed, and names those that are kept. If it cannot ask, it says that some may be kept.
