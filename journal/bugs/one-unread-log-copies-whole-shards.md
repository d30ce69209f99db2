# One small log that a start cannot read makes a node copy whole shards into memory, past its --memory
State: open
Kind: broken promise
Found by: an independent tester of the store

**How it showed.** A node with `--memory 128MiB` held one shard of 256 MiB, and had at most 107 MiB resident. It was stopped, missed four writes, and started with `EIO` on its newest `*.rows` file:
2.4 MiB, with one record in a hundred. A minute later it had over 200 MiB resident, its store had grown by about 140 MiB, and the shard still lacked that replica. With eight shards it had 170 MiB, and all eight
lacked it after two minutes. Before [the fix for repairs beside failed reads](repair-beside-failed-reads.md), the same node was whole within seconds, with 111 MiB resident and 3 MiB more on disk.

**Cause.** A log's rows are spread over all pages, so `findUnread` (`node/store/blind.go`) finds nearly every page blind, and the repair stores all their records anew as pending rows.
After such a start no shard is folded for 4 minutes at least, so `catchUp` (`node/store/tidy.go`) frees nothing, and `putRun` goes on. By reading, `Clogged` then keeps the node from all batches and further repairs.
It is the cost for which [taking every page for blind](unread-rows-beyond-the-last-step.md) was rejected.

**Test.** The tester's script, among the known issues. In the control the file can be read.
