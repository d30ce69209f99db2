# After one lookup of 150 ms, the Go client stays with whoever has a name's old address
State: fixed
Kind: broken promise
Found by: an independent tester of the dialling

**How it showed.** Lookups took 150 ms. While an `import` waited for input, two machines restarted, each at the other's address, and their names followed.
Half a minute later it got a line for each shard every second. Every line for one or two of the four shards was refused as `not_primary`, for all 60 s, though lookups were quick after the first 3 s.
That was so in four runs of four, and in none of four on ee7c81b. [The manual](../../docs/membership.md#change-a-machines-address) advises names for addresses that may change.

With lookups of 400 ms and a front whose old address now answered 404, six reads of six failed likewise, over 16 s.

**Cause.** After `slowLookup`, `internal/net/dial` tries the addresses of the name's last lookup, however old that is. The connection is kept after the new lookup has disowned its address.
A publisher accepts any node of the registry under any name, and neither `not_primary` nor a 404 ends a connection, so nothing dials again while calls go on.

**Fix.** Every dial waits for a lookup, which dials share. Its answer stands for as long again as the lookup took, and at most 5 s, so that a caller with little time gets through on a prompt retry.
A node's probes and forwarded reads go on dialling after their request has ended, and the next one gets the connection.

**Test.** `TestASlowLookupLeadsToNoOldAddress`. In the tester's script all 244 lines are sealed.

**Cost.** While lookups are slow, a new connection waits for one, even to a name that was dialled before. That wait [now ends after a second](dns-outage-stops-failover.md),
and a connection to the old address is closed once the lookup disowns it.
