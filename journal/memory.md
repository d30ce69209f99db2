# Holding a node to its memory budget

A node with `--memory 128MiB` had peaked at 324 MiB. Four such nodes under a preload of ascending keys with 600-byte
values, one of them wiped, reached 318 MiB. Heap profiles were taken at each new peak of the resident size.

## What was not counted

| Held | MiB | Why | Now |
|---|--:|---|---|
| Request ids | 162 | Every half of a split needs its parent's ids. A split shares them, but after a repair each half fetched a copy | A node keeps one copy of each cut, found by its hash |
| Memtables and blocks | 117 | Dozens of readers scanned at once, and each kept the memtables of its time. A read of the last page as it was before some appends went through all of those | That scan ends once the page matches its digest. Readers take turns, and a full queue refuses |
| Bodies of requests | 27 | One write that was taken kept a body whose other writes were refused | The few are copied out |
| The index of unsealed writes | 24 | A Go map never shrinks, and with appends every shard is once the busy one | A large one is let go when it is empty |
| The program's own pages | 21 | The margin below the budget was 16 MiB | 28 MiB and a sixteenth |
| Curve scratch | 12 on two cores | It grows with the cores | One core for each 64 MiB |

The inbox (64 MiB) and each peer's queue (32 MiB) were fixed sizes, and now shrink with the budget. The search for a
split key was started again each epoch while the last still ran; 150 were seen at once.

## Counting, or measuring

| Option | |
|---|---|
| Charge every allocation to a share | Rejected. The table above came from three rounds of profiles, and a fourth would find more |
| Exit when the heap passes the limit | Rejected. Nodes of one size would all exit together, and reads would stop too |
| **Measure after each collection** | The excess comes out of the page cache, then out of new writes |
| **Count only what cannot be given up** | Replicas and pages. Past their limit a node acts as on a full disk, and names the budget that it needs |

That count is for a replica that has led and been read. For 3,306 replicas of 12 pages it gives about 76 MiB, where a
profile after a short run showed about 40.

A wrong turn: at first a node that was short took no writes at all. Under `chaos` three nodes then stayed short for over a
minute while nearly idle, since caches other than the pages' give nothing back. Now it takes a sixteenth of its usual limit.

## Results

Release builds, with the cluster and its clients on three cores. Each figure is one run.

| Nodes of 128 MiB | Before | After |
|---|--:|--:|
| The preload above, for two minutes: peak, MiB | 318 | 123 |
| The same: records sealed | 642,000 | 443,000 |
| `chaos --seed 9105` beside 3,000 appends a second, peak in MiB | 324 (on more cores, for nine minutes) | **135** (four minutes) |
| The same: longest time to be whole, s | 109 | 50 |

So the budget costs such a node a third of its writes, and is still passed by 5% at times: in that profile one node's commits waited
behind a repair, while the batches that it follows filled their room. On nodes of 682 MiB and one core with eight replicas, 4,000 writes a second
gave 5,065 and 5,058 sealed for each CPU-second before, and 5,005 and 5,344 after. None passed 430 MiB.

## Left

An old page that has a record beyond the appended keys is still read by scanning them. Pebble's block properties could
skip every block of later batches.

## When shards outgrow the budget

A node whose shards outgrow its memory budget is short of room too, with the reason `memory_full`. Puts may go on filling it, since a shard's other
two members have room. It then stops following such shards until they shrink, and counts as down for `--replace-after`. So does a node that would pass
its limit by half if it copied a shard. A member that cannot hold a pinned epoch logs a warning, and that replica moves if another node can hold it.

## What the runtime does not see

A full-size node passed its 3 GiB by 7%. In a later run one had peaked at 3,123 MiB, and its heap then had 1,642 MiB resident where the runtime counted 1,450. The difference is the whole margin.

We suspected `readyPages`, but that can hide at most 96 MB. The runtime gives memory back in pieces of 8 KiB as the heads push its limit down, and the kernel makes huge pages whole again.
By their page tables, nodes of 1 GiB could gain 45 to 85 MB so within a minute of a preload. On a shared machine the kernel was too slow about it for us to see the budget passed.

| Option | |
|---|---|
| No huge pages for the heap | It costs every write. Not built |
| Withdrawing the advice near the limit | A dense node is always near it. Not built |
| **Asking the kernel** | What is resident and uncounted comes out of the limit, at each collection. That covers both causes. It has not run at full size |

A start on a full disk cannot make [spills](spills.md), and held three times the store's memory in a test. Folds now count spills as if they were memory, against the whole of the store's share: 1.5 times in that tiny store.
By calculation this leaves a node with 64 bytes a record alone, and lets one with 32 have a seventh of its records pending in place of a quarter.

If the system refuses the arena its addresses, pages stay in the heap, which is measured. The store now logs that.

## What the kernel does not count

Three machines vanished during the faults at the full size, though no node that survived had over 2.9 GB resident of the machine's 3.9. In a later preload one had 2.85 GB resident, but 3.57 GB of anonymous memory, and 38 MB available.
422 huge pages were partly mapped. A hole that the runtime makes in one stops counting as resident, but the kernel frees it only when it runs short.

`MADV_COLD` splits such pages, and leaves whole ones whole. A process now gives that advice on its heap, within 2 s of a change in what the runtime has released. It [later came to do so only for pages with new holes](writes-in-company.md#what-only-real-machines-showed). A test reads the kernel's flags for both kinds of page.
The arena gives back only whole huge pages. That this is what took the machines is likely, and not shown.

## The least budget's margin

A test of a node that is short of memory passed by 2 MiB of 128. We found two causes.

| Cause | Change | The test's fullest node, MiB |
|---|---|--:|
| | | 125, 118 |
| The program had grown to 39 MiB, all of it resident, and 36 were set aside for it and the threads | The size of its mappings is read at the start. The least room for garbage is 12 MiB and not 16, so a node is short at about the same point | 122, 122, 119, 121 |
| With keys of a kilobyte, a hint file's index was joined in one buffer of 15 MB | It is written a part at a time | 110, 110, 108 |

We first tried to unmap the pages of the program that no server uses. Linux 7 maps a file's cached pieces of 2 MiB whole, whatever the advice, and the resident size did not change.

**One account, charged before each buffer is made, [came later](one-account.md).** Both of the peaks that we have profiled were single buffers that no share counted, so it would have to cover the store's scratch memory too.

## Short by degrees

[After faults](check-after-speed.md#the-least-budget-is-slower-after-a-fault), nodes of 128 MiB held writes for 15 to 60 s. We had expected to find one large holder of memory, but none had over 8 MB.
Such a node is short from 76 MB on, and moved between 68 and 86 from one collection to the next. A megabyte too much cut its window to 217 KB, with which four nodes take about half of that load.
So a backlog grew for as long as its own connections and retries kept the nodes short.

The limit now halves for each quarter of the batches' memory that the node lacks, down to the same sixteenth. These are the longest waits until every shard took a write, in runs of overlapping faults.

| | Each run, s | Peak of anonymous memory, MiB |
|---|---|--:|
| Before | 3.7, **35.6**, 12.5 | 87 |
| After | 3.5, 2.8 | 89 |

**That is weak evidence**, since the faults depend on timing and differ from run to run. A kill of all processes, which repeats better, took 6 to 13 s before and 7 to 19 s after, and hardly made a node short.
