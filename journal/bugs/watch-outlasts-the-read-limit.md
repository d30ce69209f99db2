# A request to watch many wide spans had no time limit
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestNoSpanIsProvenOnceAWatchsTimeIsUp`

**How it showed.** Sixteen clients each sent `POST /v1/watch` with 256 open-ended spans, to nodes with 240,000 records on two cores. The replies took 12 to 14 s, where a read has 7 s. If the clients hung up, the node still took 17 s of CPU in the next 10 s.

**Cause.** Each span takes a turn of its own, so no single wait was long enough to be refused, and the loop looked at no deadline. It also went on after a refusal that doomed the whole step.

**Fix.** The loop ends as `overloaded` once the request's 7 s are over or its context has ended, and at the first refusal that no other holder could mend.

**Doubt.** In that run the node still took 9 s of CPU after the clients had hung up. The server gives a connection that is half closed the same 7 s, since its client may still be reading.
