# A keeper that is restored with an archive can give it a lease for purged epochs
State: open
Kind: security
Found by: a tester (a model), on real processes
Test: `TestAKeeperThatIsRestoredWithAnArchiveGivesItNoLease`

**How it showed.** One machine of three was down, and `retain 1s` succeeded. Everything then stopped. The archive and one node were restored from copies of before the purge, as they would be if they shared a machine.
They started with the node that had been down, and no sealer. The archive proved the purged value. Nobody lied, and nobody was removed. With the node's own disk, or an empty one, the archive refused.
Five machines, of which two were down, did the same. There the archive stopped within about a second of the start of a keeper that knew of the purge.

**Cause.** While all archives are up, `retain` waits for a bare majority of keepers. In a list of odd length that shares only one keeper with another majority.
A keeper shows the statement on its disk as soon as it starts, and cannot tell that the disk has gone back. So a restored keeper does what [the earlier fix](former-keepers-give-a-lease.md) allowed only for a liar.

**Options.** None was built.

| Option | Cost |
|---|---|
| `retain` always waits for the strict quorum, as it does while an archive is down | It fails while one keeper of three is down, or two of five |
| A keeper gives no lease after a start until it has heard a sealer | After a power cut everywhere, the past is locked until the sealers are back |
| Such a keeper counts, but the archive then needs one more | The same, if one keeper of three is also dead |

**Removed keepers** can fill the same gap, and the manual said that it took most of a list. `retain` counts each as told, so those that still run can make a majority with others that missed the purge.
On real processes three nodes of five were down, two of them were removed with `--force`, and `retain 1s` succeeded. The restored archive, started with only those three, proved the purged value. No test has this case.
If the archive was down too, `retain` rightly failed.
