# The page store's rival: heads as rows of Pebble

A write must rehash its page, so a store for records that do not fit in memory has to find a page's keys and hashes, its
head, in one read. The page store does that with files of its own. The rival stays on a library: each head is a row
of Pebble, and the values lie in a log that is also the write-ahead log. `research/headrows` has it, and drives both
stores with the load of the page store's own benchmark, plus a pin and one read for every four writes of the shards that a node leads.

## What the prototype has

| Part | How |
|---|---|
| Heads | One row a page, with stored leaf hashes. Pages split. Changed heads wait in a write-back cache, with a checkpoint every 30 epochs |
| Values | Appended once. When the log passes 1.5 times the live data, its oldest segment is cleaned, which changes a head for each live value |
| Deletes and history | An undo row for each write, grouped in periods of 16 epochs that are dropped whole |
| Pins | When a period is dropped, what the pin needs of it is copied into rows of its own |

It leaves out merges of pages, old page lists, checks of what is read and recovery, and for an older epoch it hashes
the newest page. All of that flatters it. Against it, Pebble's settings were chosen once and not tuned, and it reads one head at a time.

## Results

One 4-core virtual machine for each load, the two stores in turns, 100 epochs with a window of 30. The time is the whole
process's CPU for one replica's write, with its share of reads. In the last two loads the files leave the kernel's cache after each epoch.

| Load | Store | us a write, each run | Bytes read | Bytes written | Disk peak, MB |
|---|---|--:|--:|--:|--:|
| Plain: 4 million records, 1,536 shards, pages of 18, 2 GiB | Pages | 12.8, 12.4, 13.5 | 835 | 1,196 | 2,568 |
| | Rows | 24.6, 23.6, 22.2 | 0-7 | 1,394 | 3,596-3,657 |
| Dense: 4 million records, 12 shards, pages of 128, 128 MiB | Pages | 40.9, 41.1 | 10,702 | 1,539 | 1,715 |
| | Rows | 245.7, 236.9 | 29,000 | 25,000-26,000 | 2,923-3,833 |
| Only overwrites: 1 million records, 3 shards, 32 MiB | Pages | 51.9, 35.2, 52.1 | 10,276 | 1,778 | 579 |
| | Rows | 262.5, 277.0, 290.7 | 20,500 | 34,000-35,000 | 911-983 |

The dense load had time for two turns only. The page store is as it first landed, before any tuning.

The page store wins by 1.8 times with ample memory, and by five to seven times without. The reason shows in the bytes. A head of
90 records is 9 KB. Under even traffic it leaves the cache before its next write, so each write of 232 bytes puts a whole head
through Pebble's flush and compactions. The page store keeps 74 bytes pending instead, and rewrites a file once for thousands of writes.
The rival's only win is in reads with ample memory (0.8 us for each write against 2.2 to 2.5), where its values come from the kernel's cache and are not checked.

## Not built

Pebble's merge operands would write a small delta in place of a head. A read would then gather the deltas from every level, and
that is the cost for which v0.1.0's store was replaced. The two other rivals of the design study were not built either:
blocks of 4 KB would change every root, and heads in memory need 70 to 90 bytes a record (from the design study).
