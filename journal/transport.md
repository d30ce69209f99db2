# The transport, and giving a state machine its cores

All figures are from one 32-core AMD EPYC virtual machine that was busy with other work (load average 38 to 84),
over loopback. They are good for comparisons within a table, and pessimistic otherwise.

## Why not gRPC or HTTP/2

The design study measured 29-57k replies a second for gRPC, and only 11-14k small round trips a second for each
core between two machines. The protocol needs less than either library offers: messages that may be lost, and a
few requests. It also needs three things that they make hard: a send that never blocks, a queue bounded in
bytes, and word that a peer has gone. So the transport is length-prefixed frames over TLS 1.3. Neither library
was built and measured here.

## Heartbeats behind batches

A node's pulses share a connection with its batches, and a late pulse starts a failover. The options:

- **A second connection for pulses.** It doubles the connections, and a pulse would then vouch for a path
  that the batches do not use. Not built.
- **Every short message overtakes.** A small batch would pass a large one, and the backup would see a gap and
  ask for a resend, exactly when the link is already full. Not built.
- **Only messages that say they are heartbeats overtake**, between the 64 KiB pieces of a long message. Chosen.
  `TCP_NOTSENT_LOWAT` keeps the backlog in our queue, where it can be overtaken, and out of the kernel's.

`go test ./internal/net/transport -bench BehindBulk` sends a short message just after 24 MiB of batches:

| The short message | Waited |
|---|--:|
| In order | 54 ms |
| As a heartbeat | 2.6 ms |

Requests have a connection of their own, on which up to 64 are under way at once. A pool with one request on
each connection would be less code, but a burst of old-epoch reads would become a burst of handshakes.

## A sealer with thousands of nodes

An idle connection has one goroutine and no buffer of ours: the writer starts when there is something to write,
and borrows its buffer. Replies use the connection that the node dialled. A ping goes out only after 2.2 s of
silence, so a node and a sealer that speak once an epoch send none. Five seconds of silence ends a connection.

`GOMAXPROCS=8 go test ./internal/net/transport -bench ManyNodes -benchtime 20x` runs 8,000 nodes against one sealer
in one process. Each figure counts both ends, and gives the range of three runs:

| For one node | |
|---|--:|
| Memory, with goroutine stacks | 38-39 KB |
| CPU to connect | 2.7-3.5 ms, of which the sealer's handshake was 0.9 ms in the profiled run |
| CPU for a report and a notice | 177-190 us |
| Time until all 8,000 had connected at once | 3.3-6.8 s |

The first version of this benchmark hung. It had 10,000 nodes, and the first guess was the limit of 20,000 file
descriptors, but it hung with 8,000 too. The log showed 64 dials timing out after 2 s, most likely because
the kernel's accept queue (4,096) had overflowed. A message that waits on a failed dial is lost, as the contract
allows, and the benchmark, unlike a node, did not repeat itself. The lesson for real clusters stands: when a
sealer dies, its nodes' handshakes cost the others about a core-second for each thousand.

## Reads against bulk work

Go preempts a busy goroutine after 10 ms, and looks at the network as rarely when no thread is free. So curve
work on every core would break the 25 ms limit on reads by itself. The obvious cure, keeping one core free,
costs half of a two-core machine and cannot be had on one core.

`BenchmarkRequestDuringBulkWork` in `internal/app/daemon`, pinned to two cores, two runs each:

| Go threads | Bulk jobs at once | Request p99 | Bulk work, MB/s hashed |
|--:|--:|--:|--:|
| 2 | 2 | 51-55 ms | 2,420-2,430 |
| 2 | 1 | 0.14-0.17 ms | 1,210-1,270 |
| 3 | 2 | 0.20-0.21 ms | 2,290-2,310 |

So a process runs bulk jobs on all its cores, and gives Go more threads than cores. A spare thread waits on the
network, and the kernel prefers a thread that has just woken. The requests in this benchmark are tiny; it shows
that a read starts promptly, and not how much CPU many reads would get.

## Partitions without root

Firewall rules and network namespaces need privileges. A filter inside the transport would put fault code in the
product's hot path, and would skip the timeouts that most need testing. An address override for each pair needs
a listener for each pair. So a process can be told to dial one proxy for every peer, and to say first whom it
is and whom it wants. TLS still runs end to end. `internal/testing/netfault` holds bytes back in either direction and
closes nothing. Unlike a real partition it completes the TCP handshake, and a one-way cut soon silences both
directions, because the end that hears nothing hangs up.

## What the first real cluster found

Separate processes sealed and proved a write the first time that they ran together. The first test that killed
each process in turn, and then read every epoch back, failed: no node could prove some epochs in the window
(R16). A restarted replica whose shard had moved on went straight to repair without replaying its WAL, and so
dropped every epoch since its last flush. No acknowledged write was lost, and one restart hid it, since the two
other replicas still had those epochs. A rolling restart lost them everywhere. The WAL now records the position
of each retired cut, and a replica replays that far before it is repaired.
