# Should an archive that is behind slow the publishers?

## The problem

No write waits for an archive. One that is too slow therefore [falls behind without bound](bugs/lagging-archive-widens-the-loss.md), a recovery from its bucket loses all that lag, and after the hold epochs are lost for good.
The idea was that an archive which is up and advancing may slow bulk publishers, so that it stays within a minute. One that is down or nearly stalled would never do so.

## What was built

`research/archive-brake/brake.patch` has about 100 lines, and needs no new message or format. Each pull names the epoch that the archive is at, and a node knows how many bytes it had taken by then.
That gives it the archive's speed and backlog. From a lag of 8 s it caps its window, at the archive's speed when the backlog would take 30 s, and at half of that from 45 s.
The window is shared fairly, so only heavy publishers feel it. An archive that has passed no epoch in 20 s, or has under a tenth of the senders' speed, caps nothing.

## The comparison

Two clusters of three nodes ran side by side, with and without the patch. A bulk publisher offered 5,000 or 6,000 writes a second for three minutes or more, and a light one 50. Each row is one run, on a crowded machine.
We first misjudged how fast a window turns over. It was three times as large as in the patch for the first two rows, and one and a half times for the third.

| The archive | The backup's age at the end, s: free, braked | Bulk writes sealed a second, late in the run: free, braked | The light publisher's p99, s |
|---|--:|--:|--:|
| Runs for 0.1 s in each second | 88, 66 | 4,500, 1,400 | 1.9, 1.8 |
| Has a small share of a busy core | 106, 86 | 5,400, 2,100 | 2.4, 1.9 |
| The same, with half the window | 119, 89 | 5,400, 1,800 and then more | 1.9, 1.9 |
| Has a core, and is 15% too slow (d1e90294) | 28 and rising, 12 to 20 | 5,500, 4,100 | 1.9, 2.0 |

The brake does its job only in the last row, where the archive's time follows the writes. In the others most of its time went to each epoch as such, as it would with a slow disk or link. Those shards were also small, so many writes shared a page.
Then two thirds of the bulk writes were not sealed, for minutes, and the backup still grew old at three quarters of the rate. A node cannot tell the two cases apart until it has paid that price.
We did not find out why the brake let go at the end of the third run.

## Why writes still do not wait

- **It does not keep the promise.** A recovery would lose up to a minute, and the promise is five seconds.
- **It breaks another.** The manual says that no write waits for an archive, and nobody needs to trust one. With the brake, a slow or dishonest archive can take nine tenths of a node's writes away.
- **The window is the node's.** An archive for one range would slow every shard that its nodes lead. And a registry's usual load may well come from a few heavy publishers.
- **Each restart of a large archive would brake the registry,** since it is [slow for some minutes](cheap-archive.md#what-stands-in-the-way). So would a power cut, just when the nodes are catching up.
- **The cause is now rare, and has a remedy.** [An archive's write](cheap-archive.md) costs about a fifth of what it did, `BackupOld` fires long before the hold of an hour ends, and another archive can take half the range.

An operator who would rather refuse writes than lose epochs is not served by this. A brake that begins only at half the hold would cost nothing in these runs, but saves the epochs only if the archive has half the speed that it needs. That was not built.
