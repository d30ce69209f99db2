# A keeper that is restored with an archive can give it a lease for purged epochs
State: fixed
Kind: security
Found by: a tester (a model), on real processes
Test: `TestAKeeperThatIsRestoredWithAnArchiveGivesItNoLease`, `TestASealerThatIsRestoredWithAnArchiveGivesItNoLease`

**How it showed.** One machine of three was down, and `retain 1s` succeeded. Everything then stopped. The archive and one node were restored from copies of before the purge, as they would be if they shared a machine.
They started with the node that had been down, and no sealer. The archive proved the purged value. Nobody lied, and nobody was removed. With the node's own disk, or an empty one, the archive refused.
Five machines, of which two were down, did the same. There the archive stopped within about a second of the start of a keeper that knew of the purge.

**Cause.** While all archives are up, `retain` waits for a bare majority of keepers. In a list of odd length that shares only one keeper with another majority.
A keeper shows the statement on its disk as soon as it starts, and cannot tell that the disk has gone back. So a restored keeper does what [the earlier fix](former-keepers-give-a-lease.md) allowed only for a liar.

**Options.** The three that start cannot tell this from a power cut that left the other machines dead, so every fix refuses something. Only the second was built.

| Option | Cost |
|---|---|
| `retain` always waits for the strict quorum, as it does while an archive is down | It fails while one keeper of three is down, or two of five |
| A keeper gives no lease after a start until it has heard a sealer | After a power cut everywhere, the past is locked until the sealers are back |
| Such a keeper counts, but the archive then needs one more | The same, if one keeper of three is also dead |

**Fix.** A node marks its statement as stale until it holds one that is as new as the first notice of its boot. An archive takes such a statement, since it may tell of a purge, but does not count it towards a lease.
Sealers already gave nothing before they had caught up, as the second test shows. The first option holds against one restored keeper and not two, and the third needs a third keeper; the second holds against any number.

**Cost.** After a power cut everywhere, archives refuse reads until most sealers are back, or are named with `--lost`. Dead sealers alone still stop no reads, even if the archive restarts.

**Removed keepers** could fill the same gap, and the manual said that it took most of a list. `retain` counts each as told, so those that still run can make a majority with others that missed the purge.
On real processes three nodes of five were down, two of them were removed with `--force`, and `retain 1s` succeeded. The restored archive, started with only those three, proved the purged value. No test has this case.
If the archive was down too, `retain` rightly failed. Those keepers had been started again, so by the rule above they no longer count. One that has run all along still does, as the manual says.
