# Bounding a client's reads

## The problem

With 100,000 calls of `StartGet` under way, a Go client finished 2,000 a second beside idle servers, and with 5,000 it finished 60,000. Only requests were bounded.
Each read that waited for one had a timer that fired five times a second, and soon a goroutine and a hedge, and its 10 s ran meanwhile. So the backlog took the
processor that was to clear it. TypeScript had two lines for reads of keys alone, and each of its last three fixes had been undone for a worse hang.

## Go

| Option | |
|---|---|
| `StartGet` blocks | Not built. Its callers are promised that it does not, and call it from callbacks |
| One line for all | Not built. In TypeScript [a silent shard filled it](bugs/gets-for-a-silent-shard-hold-up-all.md) |
| A line for each node | Not built. It bounds nothing among thousands of nodes, and a read would choose its node before its wait |
| **One line, in which a shard gets a turn only while it has fewer than are free** | Chosen |

One shard thus gets half of the 4,096 turns, and k stalled shards leave a share of 1/(k+1) free, with no timer and no guess about which are stalled. A shard with nothing
under way always gets a turn. Requests with large replies have a second line of 256, which a slow link narrows. It replaced the line that did only that, and the rules
for nodes with long queues went too. A read's wait counts against its time only while its shard answers nothing, so a crowd for a dead shard fails within one and a quarter timeouts.

The first version watched each waiter's context. Near the bound that made a read cost 15 to 17 us, where it had cost 10 to 11. Waiters are now swept every 0.1 s.

These are reads a second of random keys, unchecked, by a client on one core, in turns with that of 51a60811.

| Calls under way | Before | After |
|---|---|---|
| 5,000 of `StartGet` | 62,300, 71,900, 76,000 | 61,700, 70,100, 70,200 |
| 100,000 | 3,500, 3,900, 4,300; 38,000 to 72,000 failed in 12 s; 610 to 750 MB | 54,100, 51,300, 48,800; none failed; 120 MB |
| 100,000, each proof checked, one run | 1,180; 151 failed | 1,650; none failed |
| 100,000 goroutines in `Get`, one run | 670; 30,000 failed | 14,300; none failed |

A read that has a request of its own costs the client about 40 us, of which the kernel has nearly half. `http.ReadResponse` had 14% of a profile, for a map of headers that nobody read, so
the usual reply now goes without it. Three turns gave 57, 41 and 38 us before, and 47, 40 and 30 after, which this machine's noise does not separate.

## TypeScript

That client has no shard map, so it bounds requests by origin, for every kind of call. An origin starts with six, as a browser does, and earns up to 64 while replies are quick and
small. A request's time starts with its turn, so it no longer runs out in the browser's own queue. Each earlier attempt had failed on silent nodes, so they have three rules:

- A request that meets half a second of silence gives up its turn, and every call that waits for that origin asks its next node.
- When such a request fails, all that wait for the origin fail with it.
- Silence never narrows the link. Only a reply that was arriving, or was queued behind others that were, does.
- An `overloaded` refusal narrows a node's line, which then stays as it is for a quarter of the timeout. Such refusals are quick, and at first widened it. Narrowing alone was not enough:
  each answer widened the line again, so every second request was refused, and now and then one call lost all its rounds.

Asking a second node meant that two attempts of one call could both succeed, and add a segment twice. So only one at a time may work on a reply.

## Connections

A firewall that forgets a kept connection drops its packets. We considered `TCP_USER_TIMEOUT`, which only Linux has and which no proxy passes on, and closing
the connection after a second, which would throw away each slow reply. Both clients instead repeat the request on a new connection and take the first reply.
The Go client's first read after such a loss took 1.0 s. It had failed after 10.

Node.js gives each of a name's addresses but the last 250 ms, and `fetch` takes neither a longer time nor a lookup function. Raising the process's default would change the
application's own connections, and make each dead address cost that long. So requests to named hosts go through `node:http`, with handshakes that overlap.
