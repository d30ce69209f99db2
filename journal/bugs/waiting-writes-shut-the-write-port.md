# Writes whose connections were closed for room shut the write port until they were decided
State: fixed
Kind: hang
Found by: a tester (a model)
Test: `TestWritesWaitNoLongerThanTheirConnection`, `TestShortReadsWaitNoLongerThanTheirConnection`

**How it showed.** 900 PUTs of HTTP/1 waited at a node of 256 MiB while the sealer was paused for 15 s. A new handshake took 14.5 s. No release has this bug.

**Cause.** A port [accepts nobody](../closed-connections.md) while the connections that it closed for room hold an eighth of its memory. That relies on their requests ending soon.
A write of HTTP/1 waited for its seal on a context that did not end with its connection. So did a stream that waited for credit or for answers, and a read of the HTTP shortcut at an archive that had just started.

**Fix.** All three wait on their connection's context. A write that was submitted goes on to be decided. Its client sees a closed connection, which leaves the outcome unknown, and never a refusal.
The peers' port needed no change: its handshakes wait on that context already, and a connection leaves the port before it is served.

In two runs of the tester's case, no probe's handshake took more than 2.5 s.

**Cost.** A waiting write registers with its connection's context, which takes no goroutine. That was not measured. The metrics count a write that is cut off in this way as timed out.
