# When failed reads come back, a node can delete the newer of its two copies of a shard
State: fixed
Kind: lost data
Found by: an independent tester of the store
Test: `TestEveryVersionOutlastsStartsThatCannotReadSomeFiles`. [The audit](../audit-of-the-tests.md) says what became of those named below.

**How it showed.** A node started with `EIO` on its store's files, and copied its shard. At its next start those files could be read, and the new ones could not. It was repaired, was ready,
and was one of the two members that confirmed a write. The other lost its disk, and the reads came back. The node started again and deleted its copy with the write. It logged that it "had shard 0
as of batch 3, and has lost what came after batch 1". The shard stayed down, though no byte of that node's disk had been harmed.

**Cause.** The first start finds no trace of the shard, and begins life 65,537. The second sees only life 1, and goes on with it. The third sees both, and `replaySteps` and `Dropped`
(`node/store/steps.go`, `store.go`) keep the higher number, whatever batch each has reached. So a life that is continued beside unread steps can be outranked by an older copy in them.

**Fix.** The current life is the one that has reached the latest batch since the shard's last `dropped` mark, and of two such the one that is later in the log (`node/store/lives.go`).
The log's order alone would not do: a replay of the WAL can commit an older batch later. A start with unread steps deletes no life, and its cleaning copies no step that it found.

**Cost.** Such a start keeps the rows of ended lives, on disk and pending in memory, until it gives the unread files up. The past epochs of the life that loses still go with it.

**Test.** `TestTheLastVersionOutlastsStartsThatCannotReadSomeFiles`, and the tester's script with its control.
