# Backing up to a bucket

Each backup was a whole copy of one epoch in a local folder, so a lost cluster lost all that came since. And an archive's only truth was a Pebble database, whose logs and manifest we had come to mend by hand:
18 of the archives' 31 bugs had lost data. [The manual](../docs/buckets.md) has the result.

## Who writes, and what

| Option | Outcome |
|---|---|
| Store each root in the bucket before signing it, as Sunlight does | The bucket would join every write's path |
| An object for each shard and epoch, from the nodes | By estimate $53,000 a month in requests at full size |
| A manifest with compare-and-swap, as in SlateDB | Signed roots already order our objects. Names that end with hashes need no lock, and a lost reply costs only a second put |
| **An archive writes one object for each epoch** | Chosen. It has already pulled and checked that epoch, so the nodes do nothing more |

A prototype measured 286 bytes for a write of 232, and the object in the bucket 0.5 to 1.0 s after its seal.

The library is the AWS SDK's `service/s3` alone: 3.3 MB and 11 modules, against 2.7 MB and 19 for minio-go, and 23 MB and 41 for gocloud.dev. Without Content-MD5 it reported success for a body with a flipped bit, even with its own SHA-256 checksum.
Its paginator takes a truncated page without a token for the last, so we page by hand. Its quota of retries is off, since after an outage it hides the server's own error.

## Objects are made from the index

The design had an epoch's object written first, from what was pulled, and indexed afterwards.

| Option | Outcome |
|---|---|
| Keep what is pulled in memory, as the prototype did | Failed attempts and false hints must be undone there too, and a first copy does not fit |
| **Read the epoch's rows back from the index, once its pages have been hashed** | Chosen. An epoch is reported only after both are durable, so the promise is the same |

One routine then stores a new epoch, replaces a lost object, converts the volumes of earlier releases, and fills a new bucket. What is left to do is the volume's epochs less those in the objects' names, so there is no progress to store, and it can be interrupted anywhere.

Snapshots were to be export parts. Those need an opening for every page, which an archive does not keep. A page list with its records proves as much once every shard's is summed, so a snapshot is just an epoch whose changes are whole.

## How many objects

With a seal each second, 30 days are 2.6 million epochs.

| Option | Outcome |
|---|---|
| One flat folder, and a snapshot every 100,000 segments | It was the design. A quiet registry would copy its whole state each day, and a start would list millions of names |
| **A folder for each volume, whose small segments are joined** | Chosen. There are then about as many objects as 4 MiB go into the bytes, or one for each 256 epochs. A volume's names are in memory only while it is written, scrubbed or copied |

Joining costs one more read for each epoch, which is a twelfth of the price of its put.

## A silent shard

One shard whose holders were silent stalled its archive, and so every shard's backup, for up to half the hold.

| Option | Outcome |
|---|---|
| Go on after three epochs, and leave a gap | It gives up history that waiting used to keep |
| Go on, and let the filler mend those epochs later | It begins a new volume, which is a copy of all keys for each such fault |
| **Go on, hold the window, and add the shard to the same volume later** | Chosen. Rows and steps are keyed by epoch, so that is sound as long as every later epoch lacks those keys too. The late epochs get new objects, whose names say that they lack less |

Only a probe beside the follower waits for silent holders. The first version widened a late range when its shard merged, and found the ranges again after a restart by each shard's number. A seeded test of splits, merges and kills failed on six seeds of eight.
Now a merged shard has its own range, which waits for those that it overlaps, and a start walks the tables back. The probe also counted the archive's own answers at first, so one that was cut off thought that it reached the nodes.

## The index is disposable

| Option | Outcome |
|---|---|
| Replay the objects into the same volume | It is a second way in, with checks of its own, and cannot use the window or another archive for a lost object |
| **Let a damaged volume answer pulls from its objects** | Chosen. The filler copies it as it did before, and needs nothing new but to begin at the volume's first epoch. The copy writes its objects again, which costs bandwidth but little time |

So the watch on open files, the second reading through a checkpoint and the piecing of remnants were deleted. The tests of their bugs now require that an only archive loses nothing.

The salvage of logs and manifests went too, and had to come back for the volumes that earlier releases began. Until one has its objects its index is the only copy, and one wrong bit in its manifest cost all its epochs.
Such damage may first show during the conversion, when the old program can no longer run. No newer volume uses that code.

One case got worse. If the index and the object of one epoch are both lost, and no other archive has it, the volume's later epochs cannot be pulled, since objects have only changes. Salvage would have kept the other shards of those.
Before, that took one fault and cost some records. Now one fault costs nothing, and two cost more.

Nothing is deleted for failing its hash until its replacement has been read back. A proxy that damaged every reply would otherwise have had the archive empty its own bucket.

## What is left of a damaged object

One wrong bit made a whole object useless, and [sound records were refused](bugs/twice-damaged-epoch-costs-sound-records.md) if the index was damaged too.

| Option | Outcome |
|---|---|
| Bring back the salvage of indexes | Not built. It is the code that objects were to replace |
| Offer a damaged object as it is, since pullers check each page | Not built. A digest cannot say which record is wrong, so two copies of a page that each have a wrong record make no whole |
| **Give each row a sum, and end a reply before one that fails** | Chosen. Pullers already go on at another source from where a reply ends. It adds 2 bytes to the 255 of a write |

These remains are the last source, after sound objects and the index. Their refusals are ignored, so a wrong bit cannot make a shard pass for one that was never stored.

Readers are served by a replay: the last epoch that the index has, and the objects since, for one page at a time, with the same checks against the signed root.
That costs the bytes of all those objects, so it is refused beyond 32 MiB, which is twice the largest memtable, and a read begins no page after a second. It thus covers a damaged log.
A large volume whose index does not open is served only as it is copied. Neither the replay nor the sums were timed.

## Beyond a lost epoch

An object that was missing or could not be decoded [cost all later epochs](bugs/lost-object-and-index-cost-later-epochs.md), since objects have only changes.

| Option | Outcome |
|---|---|
| Parity across objects | Not built. It moves the same loss to a third fault, and objects are joined and deleted |
| Keep the lost epoch in the copy, as one that lacks every shard | Not built. Each epoch of a volume has a table that fits its root, and that table is what was lost |
| Answer any pull of a whole shard by a replay from the volume's first epoch | It reads all the objects for each request |
| **Begin a new volume after the gap, from the copy's last epoch and the changes that are left** | Chosen. It reads only the gap's objects, and the puller's own checks tell which shards that makes whole |

A segment joins up to 1,024 epochs, and one wrong length cost them all. So each root, table and blob is now a piece with a head of about 10 bytes, which can be found without those before it.
The head's sum begins from its offset, since a record's value may itself be an object. Parts have the same heads, so losing the segment of a volume's first epoch no longer costs its whole snapshot.

We first took the old test's passing for proof that the copy went on. It passed through the readers' replay, and a test that waited for the copy showed that this never left out a shard which the damaged volume claimed to have.
The bridge refuses a gap whose damaged segments come to over 32 MiB. It was not timed.

## Expiry

A volume's objects go with it, once the bucket has a whole backup that is as new. That alone would have left a purged value in the bucket for a whole retention, since a volume expires only with its last epoch.
So any change of the retention has the volumes with expired epochs copied without them, in the way that damaged ones are.

## Remnants

A damaged volume with a shard that nobody has whole was never deleted, [and so kept its purged values](bugs/damaged-volume-keeps-purged-values.md).

| Option | Outcome |
|---|---|
| Delete it once the whole shards are copied | Not built. One lost record would cost every other page of its shard |
| Delete only its purged objects, and replay from the sound copy | Not built. A damaged index has the values too, and the next purge would need that copy gone |
| Let a sound volume have pages that are known to be missing | Not built. Reads, pulls, reports and objects would all need a third state |
| **Copy the pages that pass into a new volume, which counts as damaged from the start** | Chosen. A damaged volume already gives only what passes a check, so nothing that reads has changed |

It is done once the filler has tried all its sources, and none has failed in a way that may pass. Each changed page comes from the old index, from a reader's replay, or from the remnant's last epoch and the objects since. The last keeps the time linear.
A page that fails is carried on unchecked, since a later write may make it right. That is never done from a purged epoch, because the lost one may have deleted the value. It was not timed.

Two damaged archives that together had every epoch did not mend each other after a purge, in 2 seeds of 60. A copy begins at the volume's first epoch, and reports list no expired ones, so neither asked the other for those. Now any archive that reports damage is asked.

## The disk budget

An upgrade doubles an archive's bytes, and `--disk` would then have deleted half its history. So the objects that an upgrade adds do not count.

## The charter

A restore under the same key needs the revocations and the kept prefixes, and must not take a bucket's word for them. A hash in the statement would have every seal pay for them.
Instead an archive asks each sealer to sign what it has, sends the hash of the last, and stores a text that most have signed. A bucket can still hide the newest one.

## Results

All runs shared a busy machine, and had 64 shards and 768,000 records of 232 bytes.

`scripts/archive-cost.sh plain` ran eleven turns each of the programs before and after objects: six at 4,000 writes a second, one program after the other, and five at 3,000, side by side.

| For each sealed write: the mean, and the range | Before | After |
|---|--:|--:|
| The share of the nodes' profiles that answers pulls | 4.1% (2.6 to 7.0) | 4.1% (2.7 to 5.3) |
| The nodes' CPU with an archive, at 4,000 | 116 µs (102 to 138) | 114 µs (99 to 125) |
| The same without one | 100 µs (90 to 113) | 107 µs (93 to 118) |
| The nodes' CPU with an archive, at 3,000 | 156 µs (131 to 190) | 127 µs (116 to 135) |
| The same without one | 126 µs (114 to 133) | 127 µs (107 to 140) |
| The archive's CPU | 118 µs (98 to 171) | 130 µs (104 to 150) |

The totals are too noisy to show 2%, and their fall at 3,000 is no gain: a new archive is now ready later, by about 12 s in those runs, so less of its first copy's aftermath fell into the turn. The profiles show no change, as expected, since the nodes answer the same pulls.

In one run at 4,000 writes a second, the objects took 255 bytes for a write, and 272 MB in all beside an index of 274 MB. Making them was 2.8% of the archive's profile.
`verify-export` replayed and proved 846,182 records in 2.5 s from a folder, and in 2.7 s from SeaweedFS on the same machine.

## What the nodes pay

The profiles had misled us. They count what answers a pull, and most of a request's cost is elsewhere: the packets, and the threads that wake for them.
`scripts/archive-cost.sh` now runs clusters with and without an archive side by side, under the same writes. Each had three nodes, 128 shards, 300,000 records and 3,000 writes a second, which gives a shard as many as at the full size.

| What an archive adds to the nodes' CPU, in three runs on 32 quiet cores, in turns with the release | This version | 3a833e14 |
|---|--:|--:|
| Two requests for each changed shard and epoch (four pairs of clusters, 36 s) | 10.7, 10.9 and 10.7% | 6.1, 5.0 and 4.9% |
| **One request for up to 32 shards of a node** (three pairs, 24 s) | 4.6, 4.9 and 4.0% | 5.5, 4.6 and 4.7% |

A request cost a node about 0.25 ms in both programs, and a seal each second had doubled their number. Now a node sends each shard's page edits and written keys together, and the archive checks them as before. A shard that is missing from the reply, or fails, is asked for alone.
The archive's own CPU fell from 86 to 101 µs a write to 73 to 85. About 3 of the remaining 4.5 points are spent in answering, which reads the written rows back from the store. That was not tuned.

In this shape the nodes took 213 to 222 µs a write without an archive, where the release took 206 to 221. With one they took 0.0, 5.9 and 1.0% more than the release did in the run before, and as much more without one.

A test of a lacked shard failed in 1 starved run of 39 before this change, and in 4 of 22 after it. A roll-over dropped a shard that had been given up, just as the nodes could give its later epochs. It now waits for that, and 72 runs passed.
