# A restored archive can serve purged values beside keepers that were removed while cut off
State: open
Kind: security
Found by: a tester (a model), on real processes
Test: `TestKnownKeepersThatWereRemovedGiveNoLease`, in which a stand-in plays the sealers; `TestAnArchiveServesOnALease` has the history that it cannot be told from

**How it shows.** An archive's disk is put back from before a purge. It reaches no sealer, but most of its keepers, and those have run all along without hearing of the purge.
`retain` did not wait for them, since enough were removed with `--force`, or one of them lied. The archive then proves the purged epochs. [The threat model](../../docs/threat-model.md#restored-archives) states this.

**Why it is open.** Take the moment at which those keepers were cut off. In one history every other machine died then, and the archive is restarted, or put back from a copy of that time.
In the other the rest went on, removed them, and purged. The archive's disk, the keepers' memory and every message are the same in both. In the first it must serve, since dead sealers stop no reads.

| To refuse in the second history | It would also |
|---|---|
| Take the first lease after a start only from sealers | Lock the past after any restart of an archive while the sealers are down. The test above requires that it does not |
| Let a keeper give leases only for some time after it last heard a sealer | End all reads of the past after that time without sealers, and make `retain` wait as long after each forced removal |
| Have `retain` wait for removed keepers | Let no purge succeed again once most keepers of some list are dead |
| Notice a restored disk by its files' numbers or dates | Miss a snapshot of the volume, which keeps both |

Each of the first three would close the case of removed keepers at that price, so this is a trade-off and no limit. None was built. An archive that is left on a release without leases cannot be changed either, and [`retain` fails beside one](../expiring-while-down.md#the-lease), so no purge is reported.
