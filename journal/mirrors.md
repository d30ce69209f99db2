# Mirrors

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
more mirrors cost the members no further copy, an overrun shard gets ten times its holders at once.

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

**Still missed.** With one proof a request, the second spot served almost nothing for 20 s in three runs of three. A
holder's log showed it refusing its mirrors' handshakes, which it took one at a time. Mending that, and hedging no
backlog, changed nothing. Our present guess is the planner: all machines counted as busy with the old spot, so the new
one got few mirrors, and waited for those before it got more. That flaw is real and is mended, but we could not
reproduce the stall on one machine, and have not run the fix on real ones.
