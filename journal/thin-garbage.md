# When a little garbage is worth a fold

The manual says that deleted records free their room. A fold rewrites a table of up to 8 MiB, so the store waited until enough of one was garbage, and [thin deletes stayed for ever](bugs/deleted-room-never-freed.md).

The figures are calculated for a node with 18 GB in 2,300 tables, and records of 300 bytes. None is measured.

| Option | What follows |
|---|---|
| A lower threshold | Thinner deletes still stay, and every load pays |
| Fold any garbage once a table's rows have left the window | Eight scattered overwrites a second rewrite over a third of the store in each window, which is 22 MB a second |
| Fold at a fixed pace, like the scrub | A small node takes minutes for what needs seconds, and a large one never rests |
| **Let garbage gain weight as it waits** | The same eight writes cost under 1 MB a second |

A shard's tables are reviewed every 16 epochs. Each review adds an eighth of a table's garbage to what that has gained, so garbage counts once more for about each default window that it waits.
An eighth of a table goes at the first review, a tenth at the third or fourth, and a hundredth after about 92.

New rows take eight times their size off the gain. They bring a fold nearer anyway, and without that term the full-size load would be folded twice as often on a roomy disk.

The gain is kept only in memory, so a restart begins the wait again. A record of the log says how much its rows replace in all, and that is spread evenly over them.
So one large delete among many small inserts is underrated, and waits longer. A node that is short of room folds any garbage at once.
