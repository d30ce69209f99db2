# The cost of HTTP

## The problem

The hot shard's target is 50,000 proofs a second with a request for each, and a cached proof takes about 10 us.
Everything else in a read was HTTP. On three cores the load generator reached 22,000 reads a second, at about
150 us each, so the tails that it reported were partly its own queue.

All figures are from a 32-vCPU AMD EPYC under other load, whose speed moved by half from one minute to the next.
Only pairs that ran at the same time, or in turns, are compared.

## Where net/http spends it

Not in parsing. Its server starts a goroutine for each request, to notice a client that goes, and then stops it.
Its client passes each request among three goroutines. Every hand-over may wake a thread, and in a virtual machine a
wake-up costs more than a system call. So `http1` keeps `http.ReadRequest`, `http.ReadResponse` and `http.Handler`,
and replaces only the loops around them. The server later got a parser of its own ([connections.md](connections.md)).

`BenchmarkExchange`, both sides on one core, three runs:

| Client | Server | us an exchange | Allocations |
|---|---|--:|--:|
| net/http | net/http | 60 to 65 | 85 |
| `http1` | net/http | 35 to 37 | 32 |
| `http1` | `http1` | 30 to 34 | 22 |

On that evidence the server half was hardly worth its code, and we nearly removed it. But a benchmark that saturates
one core never wakes a thread. Two clusters of one hot shard, side by side on the same cores for 10 s:

| Reads a second | Servers' CPU-seconds with net/http | With `http1` |
|--:|--:|--:|
| 15,000 | 24.8, 25.5 | 20.2, 21.4 |
| 3,000 | 15.1 | 12.2 |

That is 30 us a read at the higher rate and 95 at the lower, which is nearer to a node's under the registry load.
The TLS port still uses net/http, since writes need HTTP/2 and come in batches.

## Pipelining, not used

Several requests in one packet would share the system calls, which are half of what remains on both sides. Each
would still be a request for one proof. But the target stands for many readers that know nothing of each other,
and batches already serve the one busy client, so we did not build it.

## A read without a goroutine

With the new client the generator still reached only 32,000 to 39,000 a second on three cores. A read had a goroutine,
a context, a timer and a channel, and once 20,000 were waiting each cost more, so that it never recovered from a
stall. `StartGet` keeps a read in a struct with one timer, and starts the usual goroutine only when a reply fails or a
hedge is due. That gave 50,000 on three cores, at 55 us a read of which 20 is the kernel's. The hot-shard figures
use five cores or more, because at 93% busy the generator's own queue was again the tail.

## The generator's own tail

Under the registry load, read p99 had been unexplained, and we had looked for it in the servers. A second process
that only read, at the same time, saw much less than the one that also wrote. A seal decides two seconds of writes
at once. Their results took every core of the client, and Go polls the network only when a core has nothing to run.
Now a third of the cores hand out results. 20,000 writes a second from two cores, in turns:

| Results handed out on | Read p99 of the writing process | Of the one that only read |
|---|--:|--:|
| every core | 31, 34 ms | 17, 10 ms |
| a third of them | 20, 11 ms | 17, 8 ms |

The generator also touches its heap before it starts. In one run, the first after its heap was enlarged, it fell
behind for 10 s. Fresh memory is the suspect, and other work on its cores was not ruled out.

## Writes to thousands of nodes

A request for writes cost the client about 300 us (48 nodes, under two writes in each), and one more write in a
request about 10. With 3,000 nodes nearly every write has its own request unless it waits. A fixed longer wait would
break the limit of 3 s where nodes are busy, but lightly loaded nodes answer in 2.3 s. So the wait grows from 100 ms to
400 while 99 flights in 100 leave room for it. This has a test, but has not been measured at that size. One long request
for each node, with writes streamed into it, would be cheaper still. [write-stream.md](write-stream.md) built it.
