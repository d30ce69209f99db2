# Publishers

## Rights live in the certificate

Prefixes and a rate are part of the certificate's name, so a node needs no table to admit a write, and issuing needs
no connection. A table in the ledger would allow changing rights in place, but every node would have to hold every
publisher. Changing rights is issuing again and revoking the old one.

`issue publisher` refuses to run without `--prefix` or `--all-keys`, and refuses an empty prefix: an unset shell
variable would otherwise hand out every key.

## Getting revocations to 30,000 nodes

None of these was built but the last; the sizes are arithmetic.

| Option | Why not |
|---|---|
| Short certificates and no revocation | The authority would be online, and a leak lasts until the expiry |
| The whole list in each notice | 1,000 entries are 32 KB for each node, or 960 MB an epoch |
| A count in the notice, and the node fetches the rest | Between the two, a restarted node leads shards without the list, so it would need a copy on disk, and that could be old |
| **The node reports its count, and the notice brings the rest** | Chosen |

The list only grows, so a count says all that a node knows. In steady state it costs three to seven bytes an epoch.
A process leads nothing before its first notice, and that notice has the whole list, so nothing is stored and an
empty or old disk changes nothing. The price is a list that is never pruned, with a limit of 262,144 entries.

An entry is the hash of a key or of a name. A key is for a leak, where the name goes on. A name is for a publisher
who is thrown out, where the operator may not have kept every certificate. Revoking "all of this name before now" would
serve both, but it would compare the issuer's clock with the sealers'.

The check is made for each request and not at the handshake, since a publisher's connections last for hours. The
test keeps one connection to each node, forbids a second handshake, and requires the refusal from the very epoch that
`revoke` printed.

## The rate is for each node

A rate for the whole registry needs either a shared counter on the write path, or a fixed share for each node. With
thousands of nodes and a prefix that lies on one of them, a share would be almost nothing. So each node allows the
whole rate. That protects each node, which is the point, but it is no quota: a publisher whose keys lie on k primaries
gets k times as much.

## A release that is all or nothing

"Records first, then a manifest with `--if-absent`" is not enough if the records' prefix is the version. Two rivals,
or a second attempt with a changed file, then mix their records under the winner's manifest. The recipe takes the
prefix from the file's hash. Its test runs the manual's own lines with one attempt that fails and two that race. In a
run that also watched the raw prefix, a reader without the recipe did see part of a release.

## What a node can still do

The test of "a node cannot speak for shards it does not hold" would pass for any malformed attestation. So the same
two stand-ins send the same kind of forgery for a shard that they do hold, and that one must be sealed. It is: two
dishonest replicas own their shard, as the threat model says. One no longer does: see [signed-writes.md](signed-writes.md).

## `revoke` returned before it worked

In v0.1.0 it returned once the sealers had committed it, and nodes heard with the next epoch. A `put` begun after it had
exited was sealed, four times of four. Waiting for that epoch is not enough, since one node may be late. The sealer now
waits until each node that is up or leads a shard has reported that it knows. A primary that stays silent is waited out:
without notices it refuses all writes after an epoch and 6 s. An operator's request first commits an empty entry, so a
revoked operator finds no sealer that is behind.

A mistyped name was revoked with success. The sealers cannot know names, because `issue` works offline, and a list
of the names that nodes have seen would lack a stolen credential that is not yet in use. So `issue` keeps each certificate beside
the operator's config, and `revoke` asks for `--unlisted` if the name is not there.
