# What an archive reports, deletes and borrows

An archive used to judge its backup by what it remembered having stored. Testers showed a dozen ways in which that differed from what a recovery would find, and three in which it deleted the last backup. Reports and sweeps now both go by `objects.Survey`.

## Reports

| Option | Outcome |
|---|---|
| Keep the memory, and list again after each trouble | Not built. It misses another range, another prefix, a twin, and a server that makes an emptied bucket again without an error |
| Have the sealers combine the archives' reports | Not built. A report does not say which bucket it is of, and that needs a new format |
| **Each archive surveys its home before each report, for the keys of all archives with buckets** | Chosen. A slip in a prefix shows as keys that are missing |

A report waits half an epoch at most for its survey. After a trouble, and until a full listing has followed, it says `unfinished` and names no charter, so that `revoke` relies on nothing stale.

We first took a listed name for a stored object. A bucket that altered every read then had a backup that advanced, since its puts landed. So a run that is still being sent counts only as far as it has been read back.

**Costs.** Every archive shows the epoch of the slowest range. A start says `unfinished` until all runs have been listed. Each report lists the tail of every archive's newest run, so the requests grow with the square of the number of archives that share a bucket. That was not measured, and would matter from some dozens on.

## `revoke` and `appoint`

They exit with 1 if the registry has archives and a recovery would lose the change. They wait up to 45 s while the only trouble is a first copy. With no archive at all they only warn, since operators' scripts appoint keys before they add one.

Reports do not name their bucket. So every archive with a bucket that is up must have the charter, even if another has stored it in the same place.

## Borrowed runs

| Option | Outcome |
|---|---|
| `invite --replace` for an archive, so that the new one has the old name | Not built. It is a new feature, does not divide or join ranges, and the operator must know of it |
| Serve from the old objects for good | Not built. Reads need an index |
| **Adopt the run as a damaged volume that is only read** | Chosen. The filler copies it with its usual checks, and nothing else has changed |

A run is borrowed only for epochs at which the lenders and the running archives together have all of this archive's keys, and is given back once it has none left to give. The past is stored twice until the old runs expire.

**Doubts.** A removed archive's keys are read from its first table, so they may be a little too wide. If one range's past begins later than another's, the longer run cannot be replayed from its start, and only its last 32 MiB before the common epoch can be bridged. That is [an open bug](bugs/ranges-that-began-apart-are-not-joined.md).

## Copying from the bucket

An archive that had lost its disk took 105 s to serve an epoch again, behind a link of 100 Mbit/s and with 400 MB to read. It sent its copy and read that back meanwhile, and the first scrub read the old run too.
The copy now waits in the outbox while the bucket has those epochs anyhow, and twice its size is free. The first scrub leaves damaged volumes out. The cost is that disk, and as many bytes cross the link later.

## A purge after a pause

| Option | Outcome |
|---|---|
| Let epochs expire by the time alone | Not built. One jump of the sealers' clocks would delete the whole past |
| Only print the first epoch that stays | Not built. The manual's purge would still keep the value |
| Put that epoch in the change | It needs a new format |
| **`retain` first sets the retention that reaches that epoch by count, and then the one that was asked for** | Chosen. What a shorter retention has let expire stays so, and earlier sealers apply both alike |

That is done only for a retention of up to an hour, which bounds what wrong dates can cost. Each epoch that is sealed between the two changes pushes another out, so the second follows [as soon as the first is committed](bugs/retain-gives-up-epochs-that-it-says-stay.md). A command that is killed in that moment leaves the shorter retention in force.
