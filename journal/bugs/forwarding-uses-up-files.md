# Anonymous reads of many keys made a node dial until it had no files left, and it exited
State: fixed
Kind: crash
Found by: reading the code, and then an independent tester of the shards

**How it showed.** With a limit of 1,024 files, 240 readers who each asked for one key of every shard ended the node within seconds.

**Cause.** The client that asks other holders allowed 128 connections to each, with no bound on the sum. The one that probes them had no bound at all.

**Fix.** Both have a share in `sys/openfiles`, a sixteenth of the limit together, and their dialler takes a place before it opens a socket. Bounding requests
would not have done, since Go's transport goes on dialling for a request that has ended. The shares are apart so that a wait for a file does not make a live node look dead.

**Test.** `TestAPeerClientKeepsToItsFilesAndServesEveryRequest`. In the original case the node now stays up, with at most 332 files open. Its control passes.

**Cost.** At 1,024 files, a node has 48 requests to other holders under way at most. At the advised limit it has 4,096.
