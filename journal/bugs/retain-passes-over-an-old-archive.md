# `retain` succeeded beside an archive that had not been upgraded
State: fixed
Kind: security
Found by: a tester (a model)
Test: `TestRetainFailsBesideAnArchiveThatWasNotUpgraded`, `TestRetainReturnsOnlyOnceNoArchiveCanServeByTheOldRetention`

**How it showed.** An archive's machine was left out of the full stop, and went on running 3a833e14. `ready` passed on all the others. `retain 1s` waited 12 seconds and succeeded.
The archive still proved the purged value, and the nodes sent `get` to it.

**Cause.** The conversion gave each archive a list of lessors, so `retain` took a silent archive to be on a lease. Earlier releases serve without one.

**Fix.** An archive from before format 6 has lessors only once it has reported them itself. Until then `retain` needs that archive's own answer, and otherwise fails and names it.

**Cost.** `retain TIME` fails beside an archive that has been down since before the upgrade, until it is started with the new program or removed.
