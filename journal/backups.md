# Backups

Figures are single runs on a shared 32-core machine at a load average of about 150: a `dev` cluster with 5 nodes and
16 shards, and a million records with 32-byte keys and 200-byte values.

## A part is a range proof

Each part had to verify by itself, because no machine may need the whole export.

The obvious design reuses the audit: a manifest lists every shard's commitment, these add up to the root, and a part
holds pages from which its commitment is recomputed. It does not meet the requirement. Whoever writes the manifest can
add any point to one commitment and take it from another. The sum still holds, the first part verifies with false
records, and only the second part fails, on some other machine. This is condition 9 again. It was not built.

A part is therefore the range proof of its whole shard, as nodes already serve it, and the public verifier checks it.
The manifest is left with nothing to be trusted for: its ranges must tile the key space, so a missing part shows.

| | Wall | The client's CPU |
|---|--:|--:|
| `export` | 3.4 s | 5.3 s |
| `verify-export` | 1.5 s | 4.2 s |
| `audit --full`, which does the work of the design not taken | 1.6 s | 1.8 s |

The export took 230 MB for 232 MB of keys and values. An opening for each page costs less than prefix compression
saves.

## Restoring makes a new registry

A restored cluster must never sign a second root for an epoch that was published. Three designs were weighed.

1. **Go on with the old log from the export's epoch.** It signs every later epoch twice.
2. **Go on from the old log's end.** That needs the whole log, the sealers' keys, and certainty about where the end is,
   just when the sealers are gone. Any client or witness may hold a later checkpoint than the operator can find. Leaving
   a gap does not help, since an RFC 6962 log has none and the unknown headers are in its hash. It would also take back
   acknowledged writes under a log that appears unbroken.
3. **A new id, new keys and a new log.** Safety depends on nothing that an operator knows or does. Clients need a new
   key, which is also an honest signal that history was cut.

We chose the third. The id is hashed into every page digest and base, so the records cannot be copied as files; they
are written again. That made `restore` a client. It needs no new path into the nodes, and the new cluster may have
another shape. The million records took 17.1 s, against 10.7 s for `import`, which checks nothing before or after.
One machine does all the writing, which will not do for billions of records.

A ceremony's key holds the id, so `init --key` with the old key makes a registry whose checkpoints have the old origin.
Its sealers' keys differ, but a witness could not tell the two logs apart. `restore` refuses it.

## One lost shard is a repair

Repair already takes a shard from an untrusted source and checks it against the sealed commitment. A range proof has
all that repair asks for: slots, fences, digests, keys and values. So a part in a node's `restore` folder stands in for
a peer, and is asked after the real ones. There is no command, credential or ledger entry for it, and a wrong part can do
nothing.

This helps only a shard that has not changed since the export. For one that has, we considered an operator's order that
resets the sealed cut to the exported one. It would be the only way to make the sealers take back acknowledged writes,
and each replica's rule of never going back (R11) would need an exception. We did not build it. The cost is that one
lost busy shard forces a new registry. `restore --fill-from` at least confines the loss of data to that shard.

## The pin outlives a failed run

A lease that ended with the process would make an interrupted export impossible to resume once the window had passed.
So `export` releases its lease only when every part is written, and otherwise lets it lapse after 300 epochs.
