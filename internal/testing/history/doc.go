// Package history records all that clients send to a registry and get back, and
// afterwards checks the record against the registry's promises.
//
// A [Recorder] needs only a client's config. It keeps to keys of its own, so
// several can run on different machines, beside any other load. [Check] is
// offline: it trusts the registry key and the order of each file's lines, and no
// node or clock. Both know the system only by its public client, its verifier and
// its HTTP API.
//
// Each violation is named here, with what the checker requires:
//
//   - unproven, lost_write: For each acknowledged write, a proof at its epoch that shows it.
//   - one_copy: Proofs of it from two nodes' own replicas, soon after and again at the end.
//   - refused_appeared: No proof shows a refused write.
//   - applied_twice: All attempts under one request id that get an outcome get the same one. Only a transaction may
//     fail its conditions in several epochs.
//   - order: Each key's writes, conditions and proofs are linearizable. A write lands in a later epoch than any
//     seen before it was sent. A client's reads of a key never go back.
//   - torn: No epoch shows a part of a transaction, and transfers keep their sum in each. Under order, an epoch
//     equals its plain writes, then its transactions in any order.
//   - wrong_history: With chaos --keep-history, a key's versions are its changes, and agree with each acknowledgement
//     and proof of it.
//   - fork, gap: One signed root for each epoch from every node, with rising times while most clocks are right, in
//     one log that only grows.
//   - misdated: Each root is dated between the sending of its writes and its first sight, within a minute by the
//     recorder's clock.
//   - wrong_sum: The commitments add up to the root, and each audited shard's records to its commitment.
//   - guessed: A shard without a quorum does not move, and refuses writes.
//   - bad_proof: Every proof served verifies, for the epoch that was asked.
//   - no_progress: A healthy cluster acknowledges writes and finishes an audit.
//   - unarchived: Each archive catches up, and proves the epochs that it says it keeps. With chaos --archives 2,
//     none is left with a gap.
//   - late_root: Where service is demanded, no root is over 5 s late.
//   - refused_write: There, no write of a client with the default patience is refused or left unknown, unless for
//     its condition. Nor is a transaction of new keys.
//   - refused_read: There, that client gets a proof for the latest epoch, and for each in the window since the last
//     loss of a disk. Throughout chaos, no node calls an epoch of the window outside it.
package history
