# Publishers' revocations used up the room to revoke an operator or remove a node
State: fixed
Kind: security
Found by: reading the code

**How it showed.** On real processes, an operator who had revoked 263,168 publishers could not revoke another operator. In a test of the ledger, with 1,048,576 nobody could, and `remove` failed too.

**Cause.** The sealers see only fingerprints, and counted all kinds against the same limits.

**Fix.** Each entry past the shared 262,144 has an owner, and spends only that one's room. A removal belongs to the node, which leaves once, and has no limit. `revoke` says whether it ends operators,
and each operator's name has 1,024 of those, whatever the list holds. A false word spends only the liar's own. Publishers keep their limits, and [no entry ends](revocations-never-end.md).

**Also found.** A long list made the sealers slow, since each fingerprint searched and copied all of it on their loop, and again when a log was replayed. The ledger now keeps a set, and appends in place.
With 1,048,576 entries on real processes, a sealer that had missed them caught up in 50 s with one search and copy for each request, and in 3 s with none. Then an operator was revoked and a node removed,
every process was killed and started, and a publisher's and an operator's revocation still held.

**Test.** `TestPublishersLeaveRoomToRevokeOperatorsAndRemoveNodes`, `TestAnOperatorIsRevokedAfterVeryManyPublishers` and `TestARevocationDoesNotCopyTheList`.

**Cost.** One byte in each entry of the sealers' log, in format 3, and a second set of the fingerprints in each sealer's memory. The list can pass 1,048,576, by 1,024 for each name that the authority gives an operator.
