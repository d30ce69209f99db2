# One retried write stopped a shard again and again, when a replica that had missed notices led beside a wiped one
State: fixed
Kind: hang
Found by: reading the code, and then shown by independent testers of shards and of the clients' record

**How it showed.** With the third member down, other writes to the shard waited 8 to 12 s, for most of the time that the retry was repeated.

**Cause.** After a gap in its notices a replica notes its next cuts without their links in the chain of ids. It trusted them, and ordered the old write. The wiped backup could not check
those cuts, so it attested neither that batch nor any after it.

**Fix.** A primary orders only what a backup can check. A cut without its link still answers a retry that it holds, but the table counts as complete only after it, so an older id is first
recalled from a peer. The same stall came once when that peer died afterwards, since a node gave out only the ids in its store. It now gives out those that it has borrowed too.

**Test.** `TestAWriteThatNoBackupCanVetHoldsUpNoOther`. In both reruns the other writes were not held up.

**Cost.** The old write itself is refused as `recovering` until a member that has those cuts is back.
