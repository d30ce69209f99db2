# Verifying from Python and C

A registry's readers are package managers, and many are written in neither Go nor TypeScript. They could only run `shardroot get`, or believe a node.

| Option | For | Against |
|---|---|---|
| A third verifier, in Python | No native code | A third copy of the pairing and every format to keep right. Not built |
| A C library of `verify` alone, with fetching in Python | A small library with no sockets | Freshness, the root log, witnesses and going to another node are security rules too, and each language would write them again. Not built |
| **`verify` and the Go client's reads, in one library** | Each rule is written once. Python has only types and argument passing | Go's threads do not survive a fork. A call cannot be interrupted, and ends at the client's own time limit |

Requests and replies are JSON in the layout of the test vectors. C structs for ranges and parts would have made the header ten times as long, and each binding with it. So there are five functions,
and the vectors run through them unchanged. Handles are numbers in a table, since `cgo.Handle` ends the caller's process when one is used after its close.

The JSON has a price. These are three runs in turns, on a machine with a load average of 25, against 200,000 records of 232 bytes.

| | Python | The command line |
|---|--:|--:|
| One `get` | 1.6, 1.3, 1.2 ms | |
| 2,000 keys at once | 71, 47, 51 ms | |
| All the records | **4.0, 4.0, 3.2 s**, in 160 MB | 0.6, 0.5, 0.5 s |

We guessed that a frozen dataclass for each record was the cost of a scan. With one it took 4.6 s in a single run, so it is a small part. The rest was not profiled: a scan's steps do not overlap, and each
carries its values twice in hex, once as a receipt. A cursor in the library would end both, at the price of state that callers must free.
