# Archives

## The problem

A phone held a root, and five minutes later nobody could answer for it. Comparable systems keep 30 to 90 days.

A longer window suits hours, not weeks. A registry of 32 shards took 909,000 writes in 8,600 epochs, in one run. The last column
scales that to 30 days at 2,000 writes a second on 128 shards. A drain would also wait for the whole window, and nobody copies it to a new disk.

| What grows | Measured | Estimate for 30 days |
|---|---|--:|
| Memory that a node cannot shed | 60 bytes a cut | 10 GB |
| Steps | 140 bytes a cut and 55 a write | 310 GB |
| `data/past`, and each sealer's tables | Each 275 bytes a shard and epoch | 45 GB each |
| A restart | 1.6 CPU-seconds, against 0.3 | 10 minutes |
| The sealers' `Tables.Prune` | 226 ms an epoch with 1.3 million tables | |

Checkpoints and logs in a bucket would replay an estimated 400 MB for one proof. Thinning the window cannot prove every root, and blocks drains.
So the past is another role's, and the node's store did not change.

## Decisions

**Keep pages, digests and top openings, and derive the rest.** The lower opening terms would take an estimated 35 KB a cut, and take 22 ms
to derive. A top opening takes 176 bytes, and up to 159 ms to derive from 8,192 shards. The sealers have them all, so archives ask the sealers.

**One way in.** The design copied closed volumes as files. That is a second format to trust, a second check to write, and works only between
equal ranges. Instead a new, damaged or returning archive pulls epochs from the others exactly as it pulls them from nodes. It costs the
CPU of following once more, and lets a range be divided after the fact.

**Any range of keys.** The design tied a range to shard boundaries, which merges would remove. An archive keeps each shard that overlaps its range.

**A volume is one unbroken run of epochs, for the whole range.** So a report is a few spans, and a referral needs no table of shards.
The price is that one cut which nobody can supply is a gap in all of that archive's keys. The next volume copies an epoch in the background,
and then catches up from the last, so following never pauses.

**Rows are written first, and read back to be hashed.** That checks the bytes which will be served, and an epoch of any size takes little memory.
The commitment binds a list's digests but not its fences, so a false list can lead false rows into pages that the true list calls unchanged.
Each new attempt therefore undoes the last one's rows.

**The hold is counted in epochs.** The ledger has no clock that it could trust for this. Interim seals use up none of it. Once an archive is
further behind than the hold, the window goes back to its usual length, since a gap is then certain and more would only cost the nodes.

**An epoch expires by its root's time and by the count of epochs, whichever is later.** So a sealer's wrong clock deletes nothing.

**Archives are not in the map.** Their epochs change all the time, and the map goes to every client. A notice says only whether there are any,
and a node fetches the list when it has somebody to refer.

**A read that fails is not yet damage.** A volume with a wrong hash is replaced. One that could not be read is cleared by a scrub that reads it all.

## What failed

- Referring with `outside_window` failed 395 of 500 batched Go reads, since released clients take it for the last word. With `not_held` none failed.
- Following as `watch` does doubled the nodes' CPU, from 55 to 110 µs a write. Nodes now list the keys written between two cuts, as a hint that the page's digest checks.
- An old page's range covers later inserts, and a million of them cost 256 ms. With Pebble's block filter on epochs they cost 1 ms.
- Half a million deleted keys in a page's range cost 125 ms. Such stretches are now noted under the page's digest, and a wrong note costs only a second read.
- The filler at first passed over epochs whose only other archive was merely down, and left them for 300 epochs. It now asks only those that report.

## Results

RESULTS

## What is left

LEFT
