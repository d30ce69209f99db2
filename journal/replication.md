# Replication without shard elections

## The problem

A write is acknowledged only when sealed, so the sealers' log is already a commit point. Raft among a
shard's three replicas would add a second one, 8,192 election timers, and a hole: a replica restored
from an old disk and a lagging one can elect a leader and drop a committed write (reproduced on etcd's
raft, from the design study). So the sealers appoint primaries, and the question was what the least
machinery on the node is that keeps the rules.

## Decisions

**No acknowledgements between replicas.** The first sketch had backups acknowledge each batch, so that
the primary could tell whether it had a quorum and what to resend. But the attestation already tells the
only party that decides. What is left for the primary is liveness, which is a property of nodes, not of
shards: one pulse for each pair of nodes, listing the few shards that are not ready. An idle shard costs
no message. A follower that sees a gap asks for a resend; a lost last batch, which no follower can see,
is repeated by the primary once it has missed two seals.

**One relink function instead of cases.** A replica holds a base and a pool of batches. Whenever anything
surprising happens (a new generation, a restart, a gap, a finished repair), it walks back from the sealed
cut's hash to its base, extends with the current generation, and drops what can never be sealed. WAL
replay is not a separate path: replayed batches enter the same pool.

**Conditions are decided by apply, on every replica.** The starting design had the primary decide them
before closing a batch, which puts a page read before replication. With a deterministic apply the batch
leaves at once, and the fsync, the network and the curve work overlap.

**Boots are registered through the sealers' log.** R11 wants a cut "confirmed by a majority since this
boot". Polling a majority from 30,000 nodes is expensive. Instead a boot is committed by compare-and-swap,
and gets notices only for epochs sealed after that entry. The same entry fences a second process started
from a copy of the disk. The cost is up to one epoch of waiting at start, which overlaps the recomputation.

**Attestations are not signed.** The starting design signs them so that a relay could carry them. Here
the sealers are the relays: a node talks to one home sealer over mutual TLS, and the home forwards to
the leader. Sealers are already trusted not to lie, so a signature would protect nothing and cost a
verification for every report.

**Versions are named by seq, not by epoch.** A node then needs no durable map from epochs to states, and
no stored top openings: the sealers keep the window and answer for it. Only the outcome of a retried write
needs the epoch, so a shard's state lists its last four cuts. A replica that missed more than that commits
its batches one by one and declares its table of ids incomplete.

**The table of ids is a list of cuts, not a map.** An id names an epoch before its write, so a first
attempt need only be looked for in the one or two cuts since. Backups never build an index.

**A table of ids is refilled beside the repair, not in it.** A repaired replica knew no earlier ids, so after restarts in
quick succession a retry could end unknown. Ids cannot be checked against the commitment, and a repair takes its pages from
anyone, so they do not belong there. Instead any member whose table is short asks another member, newest cuts first. That
also covers missed notices. It is served from memory, not from the store, so a table can be handed on through any number of
repairs; the simulation wipes all three replicas in turn and still gets the first answer.

**The WAL is trimmed by logging again.** A checkpoint starts a segment with every batch that the store
does not have yet, flushes the store, and deletes the older segments. A lagging shard cannot pin a
segment, and there is no per-shard bookkeeping to get wrong.

**A damaged WAL record is skipped, not fatal.** The log is not the authority on what was sealed, so a torn
tail and a flipped bit need not be told apart: either way the replica learns what it lacks and repairs.

## Wrong first guesses

- A batch of writes first got one reply, when all were decided. A write bounced by a handover would then
  wait for its neighbours' seal and miss the next one, taking over 4 s. Results now stream.
- A lagging replica first decided that a sealed batch was lost when a later pulse arrived, since streams
  are ordered. Then pulses were allowed to overtake bulk data, so that a busy link does not look dead.
  Messages with batches now carry their own epoch.

## What starts a generation

A shard's generation rises with a grant, a hand-back to its preferred member, the swap of a member for a
learner, a split, and the cancelling of a reserved split. Each ends the batches that are not yet sealed.
Other changes, such as a new learner or mirror, leave writes undisturbed.
Grants, and an overrun shard's first mirrors, are committed between seals; all else goes with one.
