# An object that was unreadable for minutes left a gap, and a purge then deleted it
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes
Test: `TestAnObjectThatWasUnreadableForAWhileCostsNoEpoch`

**How it showed.** An only archive had lost its disk, and was copying its past from its bucket. One object gave 503 for 150 s, while the others could be read. After the server was well again, `archives` showed a gap and a damaged volume for as long as it was watched.
With a purge of earlier epochs meanwhile, the archive deleted the whole run, and with it the only copy of that epoch.

**Cause.** The filler took an [unreadable object](../failed-requests.md#when-an-object-is-unreadable) for a damaged one. It never came back to an epoch that only its own objects had, unless a purge was waiting and a source had asked for patience.

**Fix.** An unreadable object is a fault that may pass, both for the filler and for the salvage before a purge. After any such fault the filler tries those epochs again in its next round, whether or not a purge waits.

**Cost.** The gap lasts for up to 300 epochs after the outage. A purge waits for an object that is unreadable for good and has no other copy, until the operator deletes it.
