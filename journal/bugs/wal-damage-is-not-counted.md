# Damage that a start finds in the WAL raises no alert
State: fixed
Kind: broken promise
Found by: reading the code

**How it showed.** In a simulation, a node started on a WAL with a spoilt record, and counted no damage.

**Cause.** The replay skipped what failed a checksum, as it must after a crash, and told nobody.

**Fix.** A broken frame that is followed by a later append had been synced, so it is logged and counted. Damage to a segment's last append still looks like a crash.

**Cost.** After a damaged length, a start searches the rest of that segment.

**Test.** `TestDamageToTheWALIsCounted` and `TestDamageIsToldFromATornEnd`.
