# Mirrors

[Caches of proven pages](caches.md) have replaced these.

## The problem

A full-size shard must serve 150,000 proofs a second from one-core machines within 10 s of turning hot. A mirror is a
follower that never attests, so it needed no new protocol. But the first version took 19 to 31 s: each mirror fetched
90 MB from an overrun holder, in about a hundred requests one after another. And holders too slow to reach the
threshold got no mirrors at all.

## Decisions

**Overrun is a wait for the cores.** Clients hold back what a node cannot take, so it refuses almost nothing, and
refusals are no sign. A backlog told by the client would miss curl and browsers. The node uses the mean wait of its
goroutines, and reports four times a second. Mirrors were granted 1 to 4 s after the start.

**Mirrors share one copy.** These were weighed, and only the last was built.

| Option | Against |
|---|---|
| Split the hot shard, so that each mirror copies a part | Two epochs for each halving, and shard numbers spent for good |
| Mirrors that fetch pages on demand | A second way to follow a shard, and a stall at each seal |
| A tree | Inner nodes keep or read the whole shard again, and a slow one holds up its branch |
| Each mirror fetches 1/n from the members and passes it on | Every mirror also sends a shard's worth |

Whole pages cost no less CPU than repair's three rounds (4.1 against 4.0 us a record, both ends). The gain is that
16 requests are under way, and the members send the shard once. Three mirrors on free cores copy it in 1.3 s. Since
more mirrors cost the members no further copy, an overrun shard gets many at once: first ten times its holders, then 24, now 48.

## What failed

**Even shares.** With 20 holders, the rate stayed near 35,000. We took it that a client's reads piled up at the slowest.
The shortest queue gave 150,000 from the ninth second, but makes every holder open every page. Keys are now divided in
order, and spill only to a neighbour. A holder also kept the pages of its former part until its cache was full; it now
drops the unread ones.

**A second repair.** A mirror that had its notice before the overrun primary asked for the unsealed batches in vain,
found the gap after its copy, and was repaired again, for 6 to 10 s. The primary now sends them unasked.

**Readers starved the rest.** Go shares cores among goroutines, and hundreds of readers left the shard's batches almost
nothing: acknowledgements took 12 s. Requests now take turns, and rest while a copy or a batch waits.

**Real machines.** On 23 one-core machines the first spot reached its rate after 20 s, and the second never. From the
client's failures we inferred that a backlog older than 3 s hedged through every copying mirror, which spent its core
refusing. Now one read at a time probes a mirror. With that and the rests, a starved local copy went from 11 and 16 s
to 5, and on 36 machines batched reads reached the rate in the 6th second, and the 11th after the move. The mark that a
node is copying is for the node and not the shard: after any `recovering`, it gets one fallback read in 150 ms until it
answers one.

**The stall.** With one proof a request, the second spot served almost nothing for 20 s in three runs of three. A
holder's log showed it refusing its mirrors' handshakes, which it took one at a time. Mending that, and hedging no
backlog, changed nothing. We then blamed the planner, which counted all machines as busy with the old spot. That flaw
was real, but with it mended, 216 machines gave these thousands of proofs in each second:

| Reads | Spot | Each second |
|---|---|---|
| Batched | Second | 71 146 86 25 42 65 62 116 191 193 168 158 149 154 149 150 150 151 120 122 76 133; 477,000 refused |
| Single | First | 6 5 3 5 6 8 7 25 57 38 45 48 40 15 6 6 19 67 84 120 138 140 |
| Single | Second | 3 2 2 2 1 3 3 3 4 5 2 0 0 0 0 12 35 16 3 4 42 60 |

The first batched spot had only 5/12 of the load by mistake, and was served from the 7th second.

## Ending the stall

Reading the client showed two faults. A read begun with `StartGet` stayed in its node's queue after it had timed out,
so a long queue sent only reads that nobody wanted. And since a backlog was never hedged, it stayed with the members
while the mirrors stood ready, and filled the load's limit of 20,000 reads under way. Three changes followed.

1. **The client.** A queued read has a ticket, so it can be withdrawn, or moved to one of the four holders nearest its
   key. Reads of a mirror that is copying go to the members, and not all to the first mirror that is ready. A mirrored
   shard's holder gets a window of requests that follows its latency. We measured these only together.
2. **One round of copies.** The map showed 27 mirrors at 3 s and 64 at 8 s, and the rate fell from 350,000 to 96,000
   while the second lot copied. An overrun shard now gets 24 times its room. That costs copies which are trimmed later.
3. **Members give way from the grant.** They rested only once whole pages were asked for, and their rates suggested that
   this came 3 s after the grant. They now rest for those 3 s too.

These are all the runs, on 71 one-core machines, as the second from which the first and the second spot had the full
rate. We did not run the old code on these 71, so the comparison with it is across cluster sizes.

| Changes | Batched | Batched, just after a restart of all nodes | Single |
|---|---|---|---|
| 1 | 13 and 12 | | 17 and 16 |
| 1, 2 | 9 and 12; 9 and 11 | 9 and 18 | 12 and 10; 12 and 12 |
| 1, 2, 3 | 9 and 10; 8 and 8; 9 and 9 | 10 and 19 | 10 and 11; 11 and 11 |

Single reads were a second late. After a restart, the second spot was far too slow both times: in the run that we
watched, the mirrors had their pages by 13 s and then sat idle until 18 s, while one member's core was full.

## A shorter start

We gave each mirror a log line with the stages of its start, and built a stand-in: 30 nodes, three to a core, with the
hot shard's members on one core, under 150,000 batched reads a second. The host was shared, and the same code gave `pages` from 3 to 6 s,
mostly by what the kernel took to supply fresh memory. The stages are in seconds, for middling mirrors of 27.

| Version | Heat to grant | List, key, check | Pages | Finish, flush | Catch up | Full rate from second |
|---|--:|--:|--:|--:|--:|---|
| Before, two spots | 1.3 and 2.3 | 0.3 to 1.6 | 4.3 to 5.9 | 0.8 to 1.3 | 0.5 | 12, 9 |
| After, eleven spots | 0.5 | 0.3 to 2.0 | 3.0 to 6.4 | 0.2 to 0.8 | 0.2 to 0.9 | 6 four times, 7 four times, 8, 9, 11 |

1. **The grant does not wait for a seal.** No cut is tested against a list of mirrors, so the ledger can take one at any
   time, as it takes a new primary. An early seal would have done it with no new entry, but nodes time their batches by
   the seals, and every shard's writes would have missed one.
2. **One pass over the pages.** Values were hashed twice and pages twice, the second time after reading them back.
   A mirror's whole copy now takes about 1.0 s of a free core, of which Pebble has a third.
3. **The key slice goes down a tree.** Every mirror asked the same holder for 1.8 MB, before it asked for any page.
4. **Members read an old cut once.** When the cut was no longer a member's newest, every mirror's first request read its
   page list from the disk. That was a sixth of the primary's time in one profile.

We weighed mirrors that keep only keys and hashes and fetch values as they are asked for, which would cut the bytes to a
quarter. But a mirror can become a member, and the store would need a second kind of row. Ingesting tables would save
only the memtable, a tenth of the copy. Huge pages for the heap made no difference in two pairs of runs.

## Staying mirrored

On 75 one-core machines with other load, 50,000 single reads a second collapsed at 28, 53 and 83 s: the mirrors were
trimmed, overrun and granted again. And from 40 s on, 13% of the hot shard's writes were refused.

**Trimming follows the machines.** A read's own process spent under half of what it cost there; the rest went to the
network's tunnel and to the host. So holders report how busy their cores are, whoever uses them. The planner takes all
of that to be the reads' doing, which errs toward too many mirrors, and comes down in steps. With 64 mirrors those
machines were still 55 to 75% busy, so a shard may now have 128.

**The primary fed every mirror.** At 1,000 writes a second that was 16 MB/s beside its share of the reads, and more at
the start, when each mirror both asked for the unsealed batches and was sent them. It fits the idle mirrors and the one
full core after a restart, though the stand-in never showed that stall. Now one mirror in eight passes batches on. The
backups could have shared the work, but they would have carried a third each, and a seal needs one of them. Mirrors
also no longer exchange pulses with all the others.

**The client divides the keys among the holders that are ready.** Fixed shares sent the reads of a mirror that was
copying back to the members, so a second round of mirrors brought the overrun back, and it took two special cases to
keep the first ready mirrors from drowning. Shares now shift as mirrors arrive, which costs each a few cold pages.

## What the mirrors waited for

On 71 one-core machines with 16 clients, the shorter start served batched reads from the 6th and 7th second. Single
reads still took until the 10th to 13th. We first suspected the 90 MB that each mirror takes in and passes on. But the
mirrors were idle for three quarters of `pages`, and a bare exchange of as many bytes among them took 1.5 s. Every
mirror needs every chunk, so all wait for the slowest member, and a member's process got under a third of its core.

| Found | Changed |
|---|---|
| Members spent five times as much on reads as on the copy. Each client had up to 96 requests there, and the rest ended while replies still queued. | Every node starts with a window of three. Members rest until the mirrors say that they are ready. |
| A mirror that answered a request for the shard map counted as ready, and was flooded. | Only an answer about a shard counts. |
| Single reads then took until the 7th to 15th second. We guessed that resting members looked silent and drew hedges. | A hot shard's queued reads move, and are never hedged. The stand-in showed no such hedges, so this may have gained nothing. |
| The backups had sent their thirds after 2 s. The primary's core was full throughout, much of it with write requests. | The backups send the whole copy, and clients keep reads from the primary meanwhile. |

These are all the runs on those machines, as the second from which the first and the second spot had the full rate. One
more had only 9 of its 16 clients, and is left out.

| Version | Single | Batched |
|---|---|---|
| The shorter start | 10 and 13; 11 and 13 | 6 and 7 |
| With the first two rows | 10 and 15; 8 and 10; 7 and 10 | |
| With all four | 10 and 9; 8 and 7; after a restart of all nodes, 7 and 8 | 7 and 6 |

In the last eight spots, half of the mirrors served within 5.8 s of their grant, and nine in ten within 7.7 s. The
stall after a restart did not come back, and we do not know which change ended it.

**Writes that stayed throttled.** In three of those eight spots, the hot shard sealed only 500 to 800 of its 1,000 writes
a second, long after the mirrors served. In an earlier profile the primary's core was full, yet its batches got 0.04 s
of it in 8 s. They run at a low priority, and the throttle judges by how long they take, so it refuses writes. But 16
clients go on sending 40 requests a second each, whatever is refused. A client now sends a node that is overloaded five.

With that change, a run on new machines took until the 11th and the 10th second, and refused no write. The first run on new machines has been the
slowest each time, and we take fresh memory to be the cause: a mirror grows by some 400 MB, and the host steals a fifth of its core meanwhile.

## The same build on another day

Before changing anything more, we ran the unchanged build again, on 71 new machines. We fixed the plan beforehand:
single, batched, single, batched, 110 s apart. All eight spots had the full rate from the 4th or 5th second, the first run included.
Each got 68 new mirrors, whose `pages` took 1.8 to 3.7 s in a sample of 22. These are the first run's thousands of proofs in each second:

    1 0 1 4 231 359 150 150 ...    and after the move    1 0 0 4 243 348 150 150 ...

So fresh memory costs about a second, and does not explain the 11th. The sealers had machines of their own this time, and the load
machines five cores each. We take the hosts to be the main difference, since [other figures](speed.md#8-the-hosts) moved as much with no change
at all. We left the code alone. The target has a margin of two on a good day and none on a bad one.

## Where a mirror's batches come from

A mirror never attests, so it may take batches from any member or mirror.

Only a few machines copy a shard at once if it is large or they are busy.
