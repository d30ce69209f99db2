# A Node.js program with a wrong clock ended in the middle of its first write
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: "a program with a wrong clock does not end while it waits for a second statement" in `js/test/refusals.test.js`.

**How it showed.** Five scripts had clocks that were off by 15 s to an hour. Four ended within a second of calling `put`, with no result and no error. Nothing had been sent.

**Cause.** A statement that seems old makes the publisher wait for the next. That wait began with a timer which did not keep the process running, and before a first write nothing else did. Tests never saw it, since their servers run in the same process.

**Fix.** The timer keeps the process running. It lasts less than a beat, and `close` ends it.
