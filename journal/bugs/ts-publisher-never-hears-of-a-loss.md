# The Node.js publisher could not be told that its sealed writes were lost
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestTheLossCasesOfBothClients`, and `js/test/losses.test.js`

**How it showed.** A publisher went on after a recovery, and nothing said that its write was undone. `Publisher.create` refused `onLoss`.

**Cause.** It made its client from the config alone.

**Fix.** It takes `onLoss` and `onBadAnswer`, and each result's epoch counts as given to the caller.
