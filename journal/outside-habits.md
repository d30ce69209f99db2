# Fitting what kernels, balancers and other tools expect

A check from outside found five places where the program worked alone, and badly beside other software.

| Problem | Chosen | Rejected |
|---|---|---|
| No sealer signs every checkpoint, and stock tools for transparency logs take one key | The witness relay, which already signs each checkpoint that has a majority, serves `/checkpoint` and passes tiles on | Waiting for all sealers' signatures ends with the first fault. A key that all sealers share lets one of them, or a retired one, sign a fork |
| Idle connections were closed after 2 minutes, before a balancer's 10 | 16 minutes on every port, and in the nginx front. A full port already closes its idlest first | A flag, which the defaults would still get wrong |
| A refused `io_setup` was silent, and counted as a context made, so after a few the process never asked again | Log it, export it, and ask again after a second. The same for `io_submit`, and for a file system without direct I/O | Failing the start: the answers are right without it |
| With cgo, which `go install` turns on, Go cannot make a system call on all threads, so timers got no slack | One thread sets it and the process executes itself again, before it has done anything | `/proc/TID/timerslack_ns` needs `CAP_SYS_NICE`. Setting it in `serve` misses a process that is started by hand. A C constructor would also blur the timers of `bench` |
| A client that half-closed its connection had its wait cancelled | It counts as present for 7 s more, the limit of a read | A probe, such as an interim reply, would tell it from one that has gone, but simple clients take that for the answer |

The price of the last is that a wait whose client has really gone lasts up to 7 s longer. A client could always cause that by sending one more byte.

Go's reader of chunked bodies refuses a space before an extension, which RFC 9112 allows, so the server now has its own, fuzzed against Go's.
