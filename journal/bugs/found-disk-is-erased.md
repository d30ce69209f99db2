# Starting a found disk's node, as the manual says for a lost shard, deleted the shard's last copy if that node had been replaced meanwhile
State: fixed
Kind: lost data
Found by: an independent tester of the operator's tools

**How it showed.** A node was off until its replicas had been made anew and the window had passed. The shard's three members then lost their disks. Starting the old node deleted
its copy, which was still the last sealed state, and logged nothing.

**Cause.** A node deleted every shard that its first notice did not list. The release behind that rested on two members' word at the time, however long ago.

**Fix.** A node deletes a shard only if it saw the listing end (`node/found.go`). Any other it reports, and the sealers list it as a leaving holder again, with no epoch to wait for.
Members can then repair from it, and the usual release follows once two of them hold the shard. That also covers a node that was cut off and did not restart. Asking the sealers for the
shard's health would have kept the copy, but members repair only from listed nodes.

**Test.** `TestAShardComesBackFromANodeThatWasReleasedWhileAway`. In the original case the found disk now brings the shard back, and its control passes.

**Cost.** A node that returns after it was replaced frees its room a few epochs later, 64 shards an epoch, and `members` shows it with kept shards meanwhile. The sealers' log has a new kind of change.
