# If the body of `POST /v1/keys` takes over 7 s, every key that another node holds is `unavailable`
State: fixed
Kind: broken promise
Found by: an independent tester of the clients

**How it showed.** A body may take 30 s. After one that took 8 s, a node of a sound cluster answered only the keys of its own shards, and said of the rest that no holder could answer. Commit 4e21f80 answers them all.

**Cause.** `Server.askHolder` (`internal/node/api/forward.go`) asks no holder once the request is 7 s old, and `exchange.began` is from before the body was read.

**Fix.** The 7 s start when the body has come (`exchange.askedAt`), for every request that has one, so for a forwarded diff too.

**Test.** `TestASlowBodyLeavesTheOtherHoldersTheirTime`, and the tester's script.

**Cost.** One more reading of the clock for each body.
