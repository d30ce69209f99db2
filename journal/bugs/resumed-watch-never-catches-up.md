# A watcher that resumed from outside the window could start over for ever
State: fixed
Kind: hang
Found by: an independent tester of shards

It fetched scattered values with one range each, one after another, until the epoch had left the window. It now asks for a batch's values with one `GetMany`.
A watcher that cannot fetch the changed values within one window, at the link's full speed, still starts over.

Test: `TestAWatchCatchesUpBesideALiarAndAsksForValuesTogether`. The tester's script and its control now pass. Cost: a run of changed neighbours has a proof for each, where it had one range.
