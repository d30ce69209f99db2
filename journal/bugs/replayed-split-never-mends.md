# Damage in different places on each member could lose a whole shard, though every record was sound on two disks
State: fixed
Kind: lost data
Found by: a model that tested replicas and their disks

**How it showed.** Two members had one flipped bit each, in different values, and were killed between a split's seal and its commit. Neither half ever served again.
The simulation then showed the same with zeros or unreadable sectors, and with no split if sealed batches changed pages whose blocks were damaged.

**Cause.** There were three.

- A live split copied a rotten value as it was, but a replay checked every value's hash and failed.
- A repair could only go to the sealed cut, which no store had. Nothing mended the version that the WAL builds on.
- A peer refused a whole request for one bad page or value in it. If each record was sound on one disk only, every request failed.

**Fix.** A replay reads what the commit will read, with the same code, and fails only where that would (`Store.Rehearse`). A damaged replica whose repairs fail
[mends its stored version](../mending.md) from all the holders, and replays on that. A peer's reply ends before the damage.

**Tests.** `TestMembersWithDamageInDifferentPlacesMendEachOther`, of whose 48 cases 26 fail without this fix and [that for bad sectors](bad-sector-keeps-a-node-down.md). So do
`TestAHalfIsMendedFromAMemberThatHasYetToStoreTheSplit`, `TestEachRecordIsSoundOnOneDiskOnly` and `TestASplitMeetsDamageOnEveryMember`.
`TestAMergeGetsPastDamagedGarbage` passed before too.

**Cost.** Format 5 has two more kinds of repair request. A mend reads the whole shard, at most once for each wait of 2 to 32 s, or before each repair while a split is unstored.
A member that does not serve, of a shard without a quorum, keeps its old versions unless its disk is short of room. Speed was not measured.
