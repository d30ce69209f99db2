# Watching names, and catching up in one step

A phone watches a few names and is mostly offline. With an archive, a resumed watch replayed every epoch, at three requests each, so a week would have taken about 820,000.
Twenty names were twenty watchers, and took 33 to 47 requests a second. The targets were five requests for a name however long it was away, and one request an epoch for twenty.

## What one step asks

| Option | Outcome |
|---|---|
| Keep the proofs of moves, and send all shards' in one request | Not built. A shard's moves take 34 bytes for each page that anybody changed, so the phone pays for strangers' writes. Each shard also takes a pairing check, and both epochs must be on one server |
| A stream on which the node pushes changes | Not built. Silence proves nothing, a node must keep state for each phone, and fronts cut long replies |
| A range proof without values for each name | Needs no older epoch, but sends 45 bytes for every record in every epoch. It is the last resort below |
| **A survey: a diff for each held page, gathered by any node, under the root in the same reply** | Chosen. A diff is already a range proof with the held records left out, so there is no new argument to make, and one pairing check covers all the names |

A node needs the older epoch to know what the reader holds. When that has gone, it compares a 16-byte sum of each page from the request with its own records, and sends a diff that keeps them all if the two agree.
So only changed pages send their keys again, no archive is asked, and catching up is the same request as any other step. No proof rests on the sum: a wrong one only makes the check fail.
Eight bytes would have let a publisher find a collision, and make honest nodes look like liars.

A survey costs an opening for each page in every step, whatever changed. So a large prefix still asks its shards which pages moved. That way also stays as the fallback, since one lying holder can spoil what every node gathers.
Only a refusal for overload is not followed by it.

## Wrong guesses

- The node first made a diff only if the older epoch was "at hand". That means only the newest cut of a shard, so every step with a change took a second request for values. The table of faults counts requests, and showed it.
- Once the root came with the step, a watcher no longer knew that it was behind, and `watch --into` needs that to share its waits. The reply now names the node's newest epoch. It is believed for nothing else.
- Watchers that shared a request came apart for good once one was an epoch late. A group now lets the one before it finish first, so that they join up again.
- A shard that split through a held page sent the whole step the slower way: 33 requests in place of 5. The rest of such a page is now asked for again.
- Twenty names with their versions filled more than 32 pages in three shards, and were taken for a large prefix. The rule now also counts the names.

## What it cannot show

Catching up proves the log's growth and the net change. Under a kept prefix the versions are records, so the net change has them all. Elsewhere a value that came and went is lost, and the update says so.
`next` is unchanged, because a monitor relies on getting each epoch.

## Measured

Six nodes and an archive held 350,000 records of 30,000 names in 64 shards, on a machine that other work kept busy. The client was Chromium with 300 ms a request, 400 kbit/s and a quarter of a core.
Catching up was timed in Node.js, with the same delay.

| | Before | Now |
|---|--:|--:|
| One name of 114 records, 74 epochs away, one change: requests | 149 | 2 |
| The same: bytes, and seconds | 78,762; 46 | 4,648; 0.7 |
| Starting to watch 20 names: requests | 57 | 2 |
| Following them for 7 epochs of an idle registry: requests | 470 | 7 |
| The same: bytes an epoch | 1,600 | 7,500 to 8,900 |

In Chromium itself, the same name caught up over 833 and 852 epochs with four changes in 2 requests, 7,320 bytes and 1.1 s.

The last row is a cost. An idle registry repeats its root, and the old way then asked for nothing else, while a survey proves every page anyway. Under any writes the old way took about 32 KB an epoch.

The nodes' CPU time for one step was taken by replaying requests without checking them, with a few names far more popular than the rest, three times in turns.

| Milliseconds, all nodes together | First | Second | Third |
|---|--:|--:|--:|
| 20 names as before: 20 roots and 20 proofs of moves | 8.3 | 8.7 | 9.8 |
| 20 names in one survey | 3.8 | 3.2 | 2.9 |
| One name in a survey | 0.37 | 0.43 | 0.63 |

So a core serves about 300 phones that follow 20 names through every epoch of a second, or 18,000 that catch up once a minute. A request reaches at most one holder for each span, and needs no map, so it does not grow with the nodes.
The next gain would be for a node to keep the parts that it has gathered for an epoch, so that a popular name is proven once. That is not built: a false part from one holder would then be served to everybody.

## Large prefixes in Go

Following 20,000 scattered changes in four epochs, under 350,000 records, took 3.0 s of CPU time, and reading all the records took 1.0 s. Each epoch changed most pages, so the watch proved most of the prefix four times.
Hashing pages and checking their openings took 23% of its time, parsing 12%, collecting garbage 15%, and writing the state file 11%. Nothing was changed.
Using the proven moves in place of openings, and keeping leaves, as TypeScript does, could save at most that first quarter.
