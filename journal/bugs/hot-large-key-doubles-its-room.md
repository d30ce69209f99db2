# One key that often got a large value needed twice the room of its history
State: fixed
Kind: broken promise
Found by: an independent tester of the store

A block ends only between keys, so the key's whole history was one block. Each fold wrote it again beside the old one. 280 puts of 1 MiB
made a table of about 240 MiB and over 4 GiB of writes, and puts got `disk_full` on a disk of the advised size.

A fold now moves a key's past to **annexes** once it has half a table of it. An annex is a table with one block and another suffix. It says up
to which batch it answers, so the newest version never reads one. It is never folded. The fold of its key's table deletes it once nothing
needs it, because that fold also stores the floor from which a restart learns what has gone. A deletion stays for as long as its key has an annex.

Two other ways were weighed. Blocks that end inside a key would have changed every search by fence, and tables would still be rewritten.
Leaving the values in the log would keep whole segments, and so other shards' folded rows, for the window.

Test: `TestOneKeysHistoryIsWrittenOnceAndMakesNoLargeFile`. `TestAgainstAMap` reaches annexes with its small memories, and passed 6,000 cases.
In the script no put is refused, and a store writes 595 MiB.
Cost: a new kind of file, while the old ones stay as they are. A read of a past epoch may take one more request, and a pin keeps a whole annex.
