# An import that a rate limit stretched past two minutes gave up on the rest of the file
State: fixed
Kind: broken promise
Found by: an independent tester of the Go client

The whole backlog was sent at once, so all its ids ran out together. The wait until they may be replaced then counted as a stall.

That wait no longer counts (`resend.go`). This alone sealed the tester's 220,000 lines, but in 545 s. So under a credential with a rate, an import also keeps
only 20 seconds' worth under way: the rate's, or what it has lately sealed if that is more (`backlog.go`). Imports that share one name's rate may still meet the wait.
The same lines then took about 330 s, where the rate allows 220.

Tests: `internal/tools/importer/resend_test.go`. The tester's script and its control now pass. Cost: none without a rate.

On a starved machine the script later took 775 s, and 6 lines ended `unknown`. A record that was to be sent again went behind all the unsent lines, so its id expired there, and its attempts then used up the rate.
Such records now go first (`TestARefusedRecordDoesNotWaitBehindTheRestOfTheFile`).
