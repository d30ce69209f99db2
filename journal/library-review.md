# Reading the code against its libraries

The simulation and the fault runs break the system in the ways that their authors thought of. This review
looked for the other kind of fault: something that the code assumes of Pebble v2.1.7, raft v3.7.0,
gnark-crypto v0.22.0 or Go 1.26's net/http, and that the library does not promise. It read the packages that
touch those libraries or parse bytes from outside, then the libraries' source at the points below. It did not
read the curve kernels, the planner, the load generator, the history checker or the TypeScript client.

No path to a wrong answer or a lost acknowledged write turned up. What did was ways to end a process, to keep
it from starting, or to make it grow.

## Mismatches, all fixed

| The code assumed | In fact | Fix, and its test |
|---|---|---|
| Pebble reports every damaged table as an error | A table of rows has format 4, whose footer has no checksum, and `block.DecodeHandle` panics on a varint that overflows. Salvage opens every table, so it would have panicked at each start. | The footer is checked before Pebble sees the file. The `rotten handles` case of `TestDamageLosesOnlyWhatItTouches`, which hangs without the check |
| 32,768 connections on a port are few enough | Descriptors run out first, and a log that cannot open a file ends the process. With a limit of 256 files, 300 idle connections to a sealer's public port ended it within 4 s. | A port takes a quarter of the limit; handshakes and visits an eighth each. The same run then ends no process. `TestConnectionsLeaveFilesForTheDisk` |
| A damaged log shows as a bad checksum | A bad sector gives `EIO`. The store knew that, but a node's WAL and a sealer's log refused to open. | Both take it for damage, and recover from peers. `TestABadSectorIsDamageButOtherErrorsAreNot`, `TestABadSectorMakesALearner` |
| A refused WAL append leaves nothing | Each retry, two a second, began a new segment, and kept whatever room it had filled. `EDQUOT` ended the process. | The segment is removed. `TestRetriesOnAFullDiskLeaveNothingBehind` |
| `http.Server.ErrorLog` is only about clients, so it can be at debug level | It is also the only trace of a handler's panic, and of a failing `Accept`. | Those are errors. `TestAPanicIsLoggedAsAnError` |
| A list no longer than its input is small | An element of one byte takes 24 or more in memory, so a reply of 64 MiB from any node could take gigabytes of a client. A shard map could also grow with every update. | Decoding may take 4 times the input and 32 MiB; a map has bounds. `TestAShortInputCannotTakeMuchMemory`, `TestAMapCannotGrowWithoutBound` |
| `url.Parse` and `encoding/json` let no control character through | A host may hold any byte above ASCII, and JSON keeps DEL and C1. A node's map could put an escape sequence in an error, which the command line printed raw. | Results and errors each leave the command line through one function that escapes them, and the client takes only ASCII addresses. `TestAnErrorCannotDriveTheTerminal` |
| Any shape of registry fits in a message | The sealers' snapshot is one message of at most 64 MiB, and the transport drops a larger one silently. `init` allowed a million shard numbers. | At most 65,536. `TestMoreShardsThanTheSealersCanPassOnAreRefused` |
| A commit always fits a batch | A Pebble batch panics at 4 GiB, which a node with dozens of cores could have queued. | The queue is capped. No test: it would need that much memory |
| A `process.json` that parses is usable | An interval of 0, or no sealers, would have panicked at the start. | It is checked as `init` checks it. `FuzzProcess` |

The footer was found by a fuzz test that already existed, in its 17th second. Reading had passed over it.
Footers have a checksum only from format 6 on, which needs the columnar blocks that salvage cannot read.

## Checked, and sound

**Pebble.** `Logger.Fatalf` is expected not to return, and ours does; but by then the guard has stopped all
writing and the process is exiting. A table's `Sync` always reaches `SyncData`, so the guard's buffer is
flushed although `SyncTo` passes it by. The channel of `AsyncFlush` is the newest memtable's, so it covers all
earlier writes. `vfs.File.Write` may overwrite its argument, and callers pass copies or do not look again.
Iterator errors are taken from `Close`, so a scan that stops early is never read as an absence.

**raft.** With `AsyncStorageWrites`, local messages are handled in order and none is dropped, except with the
whole `RawNode` at a new boot. Responses wait for the fsync; only a new commit index skips it.
`MemoryStorage.Compact` and `CreateSnapshot` panic past the last index, which an applied index never is. A
heartbeat that overtakes appends carries no commit index beyond the follower's match. A lost snapshot is
reported, or the follower would be paused for ever.

**gnark-crypto.** `SetBytes` reads 32 or 64 bytes as the first bits say, and ignores what follows, so the
verifier's parsers encode each point again and compare. G2 is checked for its subgroup; G1 has cofactor 1.
(0, 0) is the identity and passes `IsOnCurve`. `MillerLoopFixedQ` gets copies of its lines.

**net/http.** `ReadTimeout` does not end a request that is waiting for its seal, because the background read
clears the deadline. The client follows no redirect. Its HTTP/2 transport resends a POST by itself, but only
after a refused stream, a `GOAWAY` or a protocol error, and writes carry ids. `Location` is made of a route's
path, an address from the ledger and a query that is encoded afresh. The status page has no `innerHTML`, and
its policy requires trusted types.

## Fixed afterwards

**Another format version read as damage** in the WAL and the archive, so a downgrade could have dropped data. It
was first left, because a flipped bit must not stop a start. But a record's version is under its checksum, so an
intact record of another version or kind now stops the start. A segment's version has no checksum, and adding one
would have changed the format. So versions have an odd number of one bits, which one flip cannot keep, and the
frame after the version must be intact. The archive is too large to read at each start: it checks the newest
intact table, and the first and last slot of each file of roots. Any other record of another version still reads
as missing, and is fetched from another sealer.

**A false acknowledgement of a far epoch** failed that client's reads of the shard, and its ranges, until it was
restarted. Ignoring far epochs would let a client that has been idle miss its own write. Lowering the floor later
would forget the true acknowledgements behind the false one. So an epoch more than 32 past the newest signed root is
kept apart, and counts in full until a root reaches it or was sealed `MaxRootAge` after it came. That root covers the
write if it was real, and its epoch becomes the floor. The price is five minutes of failed reads by default.

## Left as it is

- Strangers can use up a node's allowances for reads, or a port's connections. Writes and seals go on, since
  their allowances are apart, unless it is the write port or the peer port that is flooded. Those two were [fixed later](bugs/strangers-stop-writes-and-seals.md).
- Setup multiplies by its secrets in variable time. That was [fixed later](bugs/setup-timing-tells-secrets.md).

## The design

`duplicates` found only import blocks, generated files and one struct that the public client mirrors. Reading
found more, each too short or too differently spelt for it: reading a file (three times), replacing one (three),
syncing a folder (three), checksummed frames (two), tiling the key space (three), the end of a prefix (two) and a
pause that a context ends (three). Each is now written once. One of these copies had drifted: an interrupted
`export` would leave `manifest.new` behind, look for `manifest.tmp`, and refuse its own folder
(`TestExportGoesOnAfterAnInterruptedStart`).

`deadcode` found one function that nothing called, and an in-memory root log that only tests used.
`architecture_test.go` now holds the imports to the table in ARCHITECTURE.md; it found no import that ran the
wrong way.

These had no fuzz test, and now do: the codec itself, WAL records as a node replays them, stored request ids,
repair's replies, the archive's slots, the manifest's witness, certificate requests, calls and routes, witness
keys, `client.json`, `process.json`, whole HTTP requests, whole answers in the client, and a backup's messages
to a running simulated cluster. Raft's own messages have none: they are protobuf, from a trusted sealer. All 54
fuzz tests ran for 20 s each on one core of a very busy machine, which gave a median of 34,000 inputs.
The five slowest, and that of tables once it was fixed, then ran for 200 s and found nothing more; the one on a
whole cluster tried 10,546 inputs. That is a brief search, not a thorough one.

## Fixtures

A saved cluster rots in two ways: its certificates expire, and its ports are in the sealers' log. Rewriting them
would have tested other bytes than those saved. So the test copies the disks into the simulation, which has
neither, and runs today's nodes and sealers on them. Raising the version of the WAL, the store, a replica's
position, the sealers' log or the archive each made it fail.

## The second review, after the work on speed

That work replaced net/http's server and client on the public port, read Pebble's tables past Pebble, edited
pages in place, made opening terms lazily, and rewrote the Miller loop, the inversion and point decompression. This
review read those changes, apart from generated assembly and its generator, for which it relied on the twin tests.
It found no path to a lost write or a wrong answer. The race detector found nothing in the tests of 13 changed
packages, nor in eight processes and a load generator under 45 s of writes, reads and splits.

**The thin server had lost five of net/http's habits.** They were found by reading `conn.readRequest` and
`conn.serve` beside it. All are fixed, and the first four had tests that failed.

| net/http | The thin server did | Test |
|---|---|---|
| Sends `100 Continue` when the handler first reads | Sent it at once, so a client sent a body that was then refused as too large | `TestConversations` |
| Refuses a malformed `Host`, and an `Expect` that it does not know | Served both | The same |
| Passes over a line end after a body | Answered 400 and closed | The same |
| Says `Connection: close` when it will not read the rest of a body | Closed without saying so | `TestAnEndThatIsForeseenIsAnnounced` |
| Ends a request's context when its client goes | Let a read wait out an epoch and a second, holding its place among the 8,192 | `TestAWaitEndsWhenItsClientGoes` |

Watching every connection is the cost that the thin server exists to avoid. So the context starts its watcher
only when a handler asks for `Done`, which only a read that must wait does.

**Sound.** `http.ReadRequest` itself refuses two hosts, two lengths, controls in values and unknown encodings,
and prefers chunks to a length; `Header.Write` takes line ends out of values. Those now have cases too. Pebble
calls `FlushBegin` and `CompactionBegin` on goroutines that end with their work, so a lowered thread goes to
nothing else, and Go makes new threads from a template, not from a locked thread. Renaming an obsolete table is
as durable as deleting it. A sheet, a recalled page and a located row are each believed only after a hash matches,
and a leaf is dropped wherever a fence moves. `curve.Decompress` encodes each point again, and is fuzzed against
gnark-crypto. The merged Miller loop is compared with the library's pairing.

**Weaker than before, on purpose.** The weights of the checks for faults in opening terms and top openings now
have 4,096 values, not 2^24. One bad point is still always caught. Clients check every proof with weights of their own.

**A false alarm.** A run on ascending keys reported 8,641 wrong answers while shards moved, and the new refill of
request ids was the first suspect. A smaller run gave 8,229, always from its second rate on. Printing the events
showed that each read had a value which the run itself wrote a few epochs later. The script counted its rounds inside
a pipeline, so every run was round 1, and repeated the one before on a preload that it took for untouched. With true
rounds, 15,000, 30,000 and 40,000 writes a second gave no wrong answer. `bench` now refuses a round that it finds was run.

Afterwards, two minutes of `chaos` built with the race detector (19 faults, 29 splits, 78 moves) gave no race and no
violation. The seven fuzz tests of the new or changed parsers ran for 25 s each on four cores, and found nothing.

## The third review, after the work on mirrors, moves and memory

This one read every change to the product since the second, and then `store`, its engine, `repair`, `http1` and the
provers and checks of `commitment` again. It found no path to a wrong answer. Of these bugs only the first touches
durability, and it costs one replica, not a write. All are fixed.

| The code assumed | In fact | Fix, and its test |
|---|---|---|
| A copy that wrote every page itself need not read them back | A salvage in between can drop what it wrote. The copy was committed, its pages were served from memory, and it could take a member's seat until the scrub found the hole. | It reads back if damage was met meanwhile. `TestACopyNoticesWhatASalvageTookFromIt` |
| A node's peers change only when a shard's holders do | A dismissed mirror forgets its peers, but keeps the shard while a job uses it. Granted again with the same holders, it took no batches, and was repaired in every epoch. | Coming back counts as a change. `TestAMirrorThatReturnsBeforeItDroppedTheShardGetsItsBatches` |
| Few shards have mirrors, so each can have 256 KiB of a client for its keys' floors | The map comes from a node, which can say so of 65,536 shards: 16 GiB. | All shards share one table. `TestAMapOfManyMirroredShardsTakesLittleMemory` |
| Pebble keeps to `MaxOpenFiles` | It keeps 64 tables open however low that is, which under a limit of 256 files is all that the other shares leave. | The store gives it a file cache of the right size. `TestOpenTablesKeepToTheirShareOfALowLimit` |
| Messages could gain fields under version 1 | An older process would have understood everything but assignments and heat, so a mixed cluster would have seemed well until a failover. One constant also served the WAL, so raising it would have refused every disk. | Messages have a version of their own, now 2. The fixtures still open |

**Left as it is.**

- The ledger's rules changed without a new version: three learners, 128 mirrors, and a hand-back for both halves of a
  split. A log written under the old rules could replay to other roots. No such log was released, and the fixture's
  replays alike. From the first release on, such a change needs a new version of the entry.
- The shares of open files leave out the connections that a node dials. With 128 mirrors that is 128 more, and 256
  inbound, so a hot shard's holders want a limit of 2,048 or more.
- Each request of a mirror that is not ready renews its members' rest. One that fails for ever keeps them at 250
  requests a second for each core, for that shard.

**The ledger's new rules are sound.** A hand-back that is sealed with a split needs the grantee's attestation of that
very batch, which covers both halves, and no batch may follow a split in its generation. Each of three swaps is tested
against R12 by itself. Two in one seal can leave the new cut with the primary and a leaving member alone, as one
could before; the leaving member keeps it until two members have it. A swap never reaches the upper half.

**Also sound.** A forged batch that one mirror passes to another cannot join the sealed chain, and is never served. Plans made
from absurd reports, sizes that wrap round to zero among them, panic nowhere (`FuzzLyingReports`, 2,193 runs of 40
epochs). A scan that stops early has matched the page's digest. Only a revoked certificate stops a process for good; an
expired one fails the handshake. The race detector found nothing in the tests of 12 changed packages, and the six fuzz
tests of changed parsers nothing in 20 s each on six cores. `duplicates` found only blocks of constants and of error
checks in the changes, and `deadcode` nothing.

**Tests that were changed or removed.** No limit, timing or seed of a fault test was loosened.

| Test | Change | Verdict |
|---|---|---|
| `TestConnectionsLeaveFilesForTheDisk` | Is given its limit, where it lowered the process's | Weaker alone: nothing tied a node's ports to the real limit. `TestEachOfANodesHTTPPortsTakesAQuarterOfItsFiles` now does, in a real process |
| `TestReadsGiveWayBrieflyWhenTheirShardGainsMirrors` | Removed with the function that it tested | Its successor had no test. `TestMembersRestTheirReadersUntilTheMirrorsHaveCopied` fails if the rest ends late or never |
| `TestSeeds` | Even seeds also feign overruns | The same faults and checks, and more load. Those seeds draw other runs than before |
| Two tests of the order of hot reads | Replaced by `roster_test.go` | As strict, of a new rule: a copying mirror's keys go to all ready holders, not to members |
| Four tests of the read queue | Fill the new, smaller window; the window's test exempts named epochs, not unmirrored shards | As strict |
| `TestTurns` | Follows the new constants, and checks the longest rest too | Stricter |
| `TestSlowHoldersGetMirrorsOnOtherMachinesAndKeepThem` | 480 nodes for 240, as there are twice the mirrors | As strict |
| `TestSealerShortOfFilesTurnsAwayNodesButNotSealers`, and the callers of changed signatures | Mechanical | As strict |

## The fourth review, of signed writes and the new proofs

A reader who had written none of it went through `edlanes`, `signing`, the proofs of many keys, descending ranges and diffs in Go and
TypeScript, and each way in which one member might get a false write sealed.

| The code assumed | What is true | Now |
|---|---|---|
| A node that vets a batch knows the time | It has the time from its newest checked root, and a job checks the first one after a start. Until then the time was zero, and a credential that had expired at any time passed. We held a backup in that state; we did not win the race for real. | A backup waits, and a primary says `recovering`. `TestABackupWaitsForTheTimeBeforeItJudgesExpiry` |
| The primary's copy of a batch replaces what was found of another member's | Only if it had proofs. Otherwise a lying backup's bad proofs were held against the primary, and the liar could be the second accuser. We found no way for today's primary to send such a copy in its own generation. | They are dropped. `TestR17ABackupCannotFrameAPrimaryThatSendsNoProofs` |
| `FuzzCheck` had been fuzzed | Each of the fuzzer's processes signed random writes of its own, so it failed on its seed as soon as it was really run. | Its writes are fixed |

**Left as it is.** `import` sent a record again under a new id after a refusal for overload, so a dishonest primary could apply both, the first
perhaps after a later line for that key. It has since kept the id until that expires, with `Write.ResendOf`. `RetryOf` would not do, since it turns each later refusal into `unknown`. Older ids are recalled from the steps of the proof window, so with a window under two minutes
they run out early. Backups then attest nothing and blame nobody. A publisher can vouch for a write key of small order, for which anyone can sign; ZIP 215 requires that it verify.

**Sound, by reading and by test.** A product's limbs stay below 2^61 before the carry, and below 2^51 + 2^15 after it. A batch and a single check agree on all 196 pairs of
small-order encodings, and on 196 signatures with torsion added, with and without the vector code (`TestABatchAndASingleCheckAgreeOnEdgeCases`). No backup attests a replay into a split's upper half, whether its ids are in memory, on disk or only
at a peer, while both attest a first write that is as old (`TestR17NoBackupAttestsAReplayAfterASplit`). In the proofs, every key, fence and value hash goes into a digest, held records too, and only
the verifier adds openings up. Three minutes each of `FuzzMany` (6.0 million runs), `FuzzDiff` (3.3), `FuzzCheck` (1.3) and `edlanes`' `FuzzAgainstTheLibrary` (1.2) found nothing. The TypeScript was read, not fuzzed.

## The fifth review, of the work on speed and recovery

A reader who had written none of it went through what changed after `88a25dd`: shared signature paths, catching up and whole copies, recalled
request ids, pulses and refunds, the store's caches, pending rows and folds, the tables of a hot shard, packed terms, the HTTP shortcut, the
Go side of the curve's stripes, and the TypeScript watcher. It did not read the assembly or its generators, `pace`, the planner or the load generator.
No path to a wrong answer, a lost write or a false seal turned up.

| The code assumed | What is true | Now |
|---|---|---|
| A proof's path takes as much memory as it took bytes | A few bytes repeat the path before, whatever its length. A message of 36 KB decoded to 30 MB, before any signature was checked. Any publisher or peer could send one. | A path over 192 bytes is malformed. `TestNoPathIsLongerThanTheDeepestGroups` |
| The threat model lists all that one liar can do | A pulse that calls a primary dead ends the patience that its backups had with its lateness. Each must still miss a pulse itself. | The table has a row for it |

**Left as it is.** A `WantIDs` whose `After` is the largest number wraps round, and has a node read the notes of a whole window and not of 16 epochs.
That only wastes work, which the threat model allows. `commitment.Join` and `curve.Add` now serve only tests and `research/bakeoff`, as the plain twin of `Rejoin`.

**Sound, by reading.** Two paths share a root only if group, node, children and the rest of the path are all equal. A peer's changes are stored only once their page
matches the sealed digest, and its ids only once they lead to the sealers' chain, which binds their order and epochs. The cache of values returns nothing that
it has not hashed. A watcher takes a digest without its opening only from a proof of changes, whose slots must ascend, so none can be moved twice.

| Relied on | Read against | Verdict |
|---|---|---|
| Buffers in huge pages stay zero when they are advised | madvise(2) | `MADV_DONTNEED` refills private anonymous memory with zeros |
| Old epochs' uncompressed points | gnark-crypto's `RawBytes` and `SetBytes` | The identity comes back, and a point off the curve is refused |
| One SHA-256 state for all short hashes | `_cloneInto` in @noble/hashes 2.5.1 | It resets the state, the length and both flags. The method is internal, and the version is pinned |
| `node/store/disk`, as of `88a25dd` | open(2), io_submit(2) and statx(2), by another reader | Nothing found |
| `net/signing`, as of `88a25dd` | RFC 8032 and the edwards25519 package, by that reader | Nothing found |
| `net/http1/server` | RFC 9112, by that reader | Nothing found |

**Sound, by test.** In 20 s each, the plain, MULX and vector kernels agreed with the reference on 64,473, 69,764 and 94,904 random sums of up to 450 terms, in mixed
calls with equal and opposite points, edge scalars and shared scalars. A repair ended right when its peer added 70,000 keys or deletions to a page, the longest keys, or the longest value.
Neither test is kept. 25 s each of `FuzzChunks` (85,000 runs), `FuzzReplies` (150,000) and `wire`'s `FuzzDecode` (1.2 million) found nothing, nor did the race detector in the short tests of 12 packages.
`deadcode -test` found nothing, and `duplicates` only generated assembly, imports and boilerplate. No file of Go or TypeScript has 600 lines.
