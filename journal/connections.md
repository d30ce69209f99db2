# Strangers' connections

## The problem

Anyone could take a node to four times its memory budget: 4,000 connections that each sent a head of 2,500 empty
fields held 1 GiB on a budget of 256 MiB. A head was limited in bytes, but 16 KiB of short fields is a map of about
250 KiB. And connections that were idle, or never read their reply, kept their places for 90 to 120 s while new ones were refused.

Looking for the whole kind found more of each.

| A stranger who | Held |
|---|---|
| announces a body and sends none | 64 KiB of the readers' allowance, so 256 of them refused every large read |
| asks for a range and does not read it | one of the 256 places for large reads |
| opens 1,000 HTTP/2 streams with no window for replies | a goroutine and a buffer for each. 30 connections took a node of v0.1.0 to 503 MiB |
| announces a long TLS handshake message | up to 256 KiB, also on the peer port |

## Options

| | |
|---|---|
| Lower the limits until their product fits | Rejected. 32,768 connections times the worst request is gigabytes, and a product that fits allows a few hundred |
| Limits for each address | Rejected. A proxy is one address, and IPv6 gives a stranger many |
| Close only idle connections | Rejected. One byte a minute, or one unread reply, makes a connection look busy |
| **Charge each connection what it holds, and close the one whose last request began longest ago** | One rule for idle, slow and unread connections alike |

A new connection always gets in, and is closed only after a whole port of newer ones. A large reply closes only connections
that have stalled for a second, and is otherwise refused: without that, honest large readers would cut each other short.
On the peer port a new connection waits until another has been silent for 250 ms, since there a crowd is usually
thousands of honest nodes, and closing their handshakes would waste the work.

A request now gives back its allowances before it waits for its client. So a stranger holds nothing but its connection.

## A wrong guess

With all that, 300 unread ranges of 1 MiB took the node to 503 MiB, where the release reached 223. The release had held
its 256 places for the whole wait, which happened to slow the builders down. The memory was in replies that were being
built and then refused. So they took turns, 4 MiB of allowance to a turn. A single key's size is not known beforehand, so
keys took turns only for a second after a large reply. The lines of [read-limits.md](read-limits.md) have since taken that over, and the
peak below was 229 MiB in one run with them.

## Result

`TestStalledStrangersTakeNeitherMemoryNorRoomFromOthers` sends nine such crowds to a node of 256 MiB. It peaked at 207 and 209 MiB
in two runs, most of it garbage below the collector's limit, and a reader and a new publisher were served beside each crowd.
The kernel's socket buffers are not in that figure. Unsent replies are limited to 256 KiB a socket.

# Reading requests

`http1/server` used `http.ReadRequest`, which repairs what RFC 9112 lets a server repair, and leaves no trace of it. So
the server could not see that a request had both `Transfer-Encoding` and `Content-Length`, or chunks in HTTP/1.0.

Going back to net/http's server would have cost 30 to 95 us a read ([http.md](http.md)), against a target of 60 for the
whole read, and would not have bounded the fields. Scanning the head before `ReadRequest` left its maps of trailers. So the server
now has a parser of its own, of 200 lines, which refuses wherever the RFC gives a choice.

Two fuzz tests compare it with net/http's real server. Every request that ours takes must be one that net/http finds at the same place with
the same meaning, and whatever net/http's client sends must be taken. 930,000 and 180,000 inputs found no difference.

## The write port's rations

The write port takes 600 handshakes a second for each core. Without a publisher's certificate, clients may send it 600 KiB a second for each core in all.
Addresses share both equally, and those that have shown a certificate before come first.

# Crowds take turns

Closing the longest unused connection is right for stalled strangers, and wrong for an honest crowd that is larger than the port. There every connection is busy, and
[each newcomer cut an exchange short](bugs/crowded-write-port-cuts-writes.md).

| Option | |
|---|---|
| Keep an eighth of the port free, and refuse writes beyond the rest | Not built. Each refusal costs a handshake, and clients that do not back off would take a third of the cores |
| Never close a connection that is owed an answer | Not built. While no root is sealed, nobody would get in |
| **Newcomers wait, and connections end with their replies** | Chosen. A crowd pays one handshake for a turn, and nothing changes in a port that has room |

A newcomer that finds only busy connections asks for places. So many replies then say `Connection: close`, HTTP/2 sends GOAWAY, and a stream loses its credit and ends with its last results.
A publisher's connection is busy for 4 s after its last use, and a reader's for 250 ms. One that is owed an answer when it loses its place gets 100 ms to send it, so a write that has waited
for 4 s in a crowded port ends as `unknown` with its id. Strangers cannot have publishers dismissed once they hold an eighth of the places.

`TestACrowdOfConnectionsTakesTurns` sends three crowds to a node of 256 MiB. The table has the requests that got no reply or were refused, on four shared cores, and what each step gained.

| | 1,200 writers, of 3,600 | 500 with HTTP/2, of 1,500 | 3,000 readers |
|---|--:|--:|--:|
| Before | 980 cut | 22 cut, 976 refused | 2,111 of 15,000 cut |
| Waiting, and ending with replies | 10 to 25 cut, and up to 179 failed handshakes | 0 to 6 cut, about 1,000 refused | 0 to 581 of 15,000 |
| A connection's first request is never refused for memory | 38 to 106 cut | Up to 18 cut, and up to 657 `unknown` | |
| Slow handshakes of likely publishers get 4 s, and room for HTTP/2 is set aside in each | 0, three times | 0, three times | 641 to 1,215 of 60,000 |
| Busy readers are spared up to twice the port's memory | 0 | 0 | 0, three times |

Two guesses were wrong. Writes that were still cut looked like idle connections closed too soon, but they were handshakes: in TLS 1.3 a client sends its request before the server has finished.
And the readers' cuts looked like a starved server. But a request doubles what a connection is charged, so a port that was full of connections went over its memory when they all asked.

The stalled strangers above took the node to 242 MiB, and to 245 before. They can now delay a new reader, since the read port turns over at most four times a second.
A reader that sends nothing for 250 ms in a full port is still closed without a word.

## A slow server is not a silent reader

On a starved machine that test still had 18 reads cut. The 250 ms ran while a request lay unread in its socket. `TestANodeThatStallsDoesNotTakeItsReadersForSilent` pauses a node five times for 375 ms among 3,000 readers.

| | Runs with a cut read | Reads cut in those |
|---|--:|--:|
| Before | 2 of 2 | 301 and 753 |
| A reader is spared for up to 4 s while it has taken all replies, and has a request that is unread or being worked on | 3 of 16 | 1 to 645 |
| That takes two looks, 100 ms apart, since one can fall just after a read or a write | 2 of 20 | About 690 |
| The port's ceiling has room for the heads, since after a pause every connection has a request | 0 of 30 | |

Sparing whoever is owed an answer would be simpler, but a stranger could then hold a place for 4 s with a long poll or an unread reply. The kernel's queues are read only on Linux.
