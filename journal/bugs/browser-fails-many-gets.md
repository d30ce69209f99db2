# In Chromium, some of 2,000 calls of `get` at once failed
State: fixed
Kind: broken promise
Found by: an independent tester of the clients' fixes

**How it showed.** 267 of 2,000 failed on a sound cluster, and 1,000 at once passed.

**Cause.** Each call fetched at once, and Chromium fails a page's requests beyond a limit of its own.

**Fix.** A client has at most 512 under way, and the others wait before their time begins (`js/src/turns.ts`).

**Test.** "thousands of reads at once all succeed" in `js/test/page.test.js`.

**Cost.** 512 reads that wait for silent nodes [held up](gets-for-a-silent-shard-hold-up-all.md) the client's other calls of `get`.
