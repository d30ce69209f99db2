# A dishonest primary can apply a write that it has called refused
State: open
Kind: security
Found by: reading the code

**How it showed.** In the simulation a write was sealed 100 s after all three members had refused it.

**Cause.** To its backups, a primary that keeps a signed write looks like one that got it late. Only the end of the write's id bounded that, after about two minutes.

**Fix, in part.** Before the Go or TypeScript client reports a signed write or transaction as refused, it has the shard seal a [withdrawal](../withdrawals.md), and hears the outcome from two members (R23).

**What is open.** The refusal is still a node's word if no backup is in reach and able to seal a withdrawal:

- each is down, cut off from the client, over a second late with its handshake, or wholly out of room;
- the sealers are down, or the registry is still in format 4;
- the credential has been revoked, or the id has run out, since the write was sent. The liar can then only hide that it sealed the write before;
- the client's shard map, which nobody signs, is the liar's, and names false backups.

[No client that has sent a signed write can do better](../withdrawals.md#what-no-withdrawal-can-do) while it reaches only the primary, and a shard without a quorum must refuse. To ask before signing is left to try, and so is a signed map.

**Tests.** `TestAWriteThatAPrimaryCalledRefusedIsNeverSealed`, `TestR23AWithdrawalRacesWhatItTakesBack`, `TestAKeptCopyOfARefusedWriteIsNeverSealed` and `js/test/withdrawals.test.js`.
`TestARefusedWriteThatWasNotWithdrawnIsNeverSealed` is expected to fail, and `TestAWriteThatAPrimaryCalledRefusedIsNotSealedAfterItsID` holds its bound.

**Cost.** Throughput was not measured. A write that is sealed sends nothing more.

- A final refusal waits for one more seal, and a failed condition for one request to each backup.
  On three local nodes with epochs of 2 s, four refusals for the rate took 0.7 to 2.0 s, and 0.06 to 0.12 s at nodes of format 4. A failed condition took 2.0 s either way.
- Each withdrawal is logged and replicated like a write whose condition fails, with about 60 bytes and the key as its value. A publisher's rate does not bound those; its credit does.
- A refusal becomes `unknown` if a shard that seems able to seal does not do so in 15 s, or if the call is canceled first. Such a cancellation takes up to 1.5 s.
- Format 5 has a new condition, a new outcome in the table of ids, and `POST /v1/withdrawals`. A refused write's result has a new id.
