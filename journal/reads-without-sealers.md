# Serving reads after a restart while no sealer is up

## The problem

A node served nothing until a sealer had registered its boot and sent it a notice. After a power cut from which one machine of nine did not return, no read was served at all.
While sealing stood still, each restart took one more copy of its shards out of service, and a shard whose reachable holders had all restarted refused every read.
Only a notice names a node's shards, its peers, the window and the pins, and none of that was on its disk.

## The options

| Option | Verdict |
|---|---|
| Serve whatever the disk has | An old disk would pass off an old epoch as the latest for as long as the stop lasts. |
| Ask the other members for their newest *roots*, and check the replica against the newest | This was the design. A root binds only a shard's range and commitment. A replica also goes by the cut's seq and hash, the members and the request ids. One false seq would drop attested batches (R9), and be stored, after which repair never goes back (R11). |
| Believe two members that agree | That fails with one member down. An empty disk does not know who the members are, so any two nodes could conspire. |
| Have the sealers sign each shard's state | At 8,192 shards that is a signature each for every epoch, on every sealer. Not built. |
| Have the home sealer sign the notice | Built. A notice from a peer is then as good as one from a sealer, and the replicas need no new way to recover. |

Eight notices share a signature, over the list of their digests. That takes 55 µs for the eight (`BenchmarkSignNotices`, one core of an AMD EPYC), or 0.2 s of one core for 30,000, shared among the sealers. It adds
350 bytes to a notice. The time to notify 30,000 nodes was not measured again.

The notice goes into the WAL beside the epoch's record, so it costs no fsync, and a checkpoint repeats it. It takes 430 bytes and 1.4 µs of the loop for each shard, in every epoch. Files of its own would have taken one or two more fsyncs.

## What we got wrong

- **A node has no single newest epoch.** The last notice may have reached the members of one of its shards and none of another's. So each shard has its own newest word, and the read path is rebuilt from all of them whenever one changes.
- **The store can be ahead of every notice.** Such a copy is never repaired, and serves the earlier cut from its store, where each read is checked (R15).
- **Offering notices to silent peers does not reach every old disk.** The first version did that for empty disks. In one seed of 500, a node's old disk named no shard. It answered its peers, so they offered nothing, and it knew nobody to ask. Now a node asks whoever speaks to it, and the offers are gone.
- **Waiting one epoch before asking was too long.** Seven nodes of nine that restarted together made 460 reads fail, as clients give up within about three seconds. A node now asks after half a second, unless a sealer has answered it.
- **A node that is cut off from the sealers alone follows its peers for ever,** by a repair in each epoch. It must therefore prune its store too.
- **Readers of an epoch that the node lacks waited for silent sealers,** half a second at a time. While sealing has stopped they are now sent on at once.

A replica that has logged a batch and missed its seal may be that epoch's second copy, and only a sealer can say so. Giving such cuts up would narrow R16, and waiting would keep out the very node that died under load.
It gives them up when two other members say that they prove those epochs, which is the word that releases a holder (R12). Otherwise it waits, and the member that has the cut serves the shard.

## Measurements

Nine nodes and three sealers in three sites ran on four shared cores. One `bench` made 1,000 reads a second of the latest and of older epochs, and a second made 300 over the newest eight. One node was killed, and all sealers lost power
for 40 s. Meanwhile that node returned, and five others were killed and started, 3 to 5 s apart. The table has the first `bench`, and the worst p99 of any 10 s.

| Program | Reads refused, of 70,000 | p99, latest | p99, older epochs |
|---|--:|--:|--:|
| b9282241, two runs | 2,676 and 2,788 | | |
| This, three runs | 0 | 7.3, 4.5 and 8.5 ms | 69, 7.7 and 10.7 ms |
| This, with a second cluster on the same cores | 0 | 47 ms | 49 ms |

The first of the three was reported every 2 s. The 47 ms came as six sealers started on the four cores. The second `bench` had no read refused in any of the four, and a worst p99 of 94 ms, in 2 s of the first.

An earlier report had 10,000 reads fail around a site's loss and one more machine's power cut. We could not repeat that with b9282241: in 28 such trials, with the site dead or cut off and the client on either side, no read failed,
because one member of each shard kept running. The runs above show the one cause that we found, which needs every reachable holder of a shard to have restarted or to lack its cut.

## What remains

- A shard cannot be proven at an epoch whose notice reached none of its members. A client that has seen that epoch elsewhere is refused until a sealer is back.
- A node that kept running does not take its peers' notices. It would judge writes by an epoch whose revocations it lacks.
- The openings of past epochs and the root log's hashes [were not synced](bugs/last-epochs-need-a-sealer.md). Now a start has them from its files and the WAL, but for the last minute of a [dormant node](quiet-nodes.md#prices).
- While whole machines are dead, about one read of a named epoch in a hundred takes 200 ms, with or without sealers. That is the client's shortest wait before it asks another node for such a read.

## Smaller rules

A node with an empty disk asks whoever speaks to it. The map and the root log's hashes come from its disk or a peer.

A replica that may have missed the seal of a logged batch is repaired only once two other members can prove those epochs. Otherwise it waits for a sealer.
