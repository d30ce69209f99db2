# Behind a front, a range's delete left records that were acknowledged before it began
State: fixed
Kind: wrong answer
Found by: a tester of the clients (a model), on real processes behind the shipped nginx config
Test: `TestARangeDeleteTakesWhatAnOldLatestRootLacks`, and "a range's delete takes what was acknowledged before it, though a cache shows old roots" in js/test/publisher.test.js

**How it showed.** With no fault, about one `deleteRange` in three resolved `{deleted: 0, kept: 0}`, and left a record whose put had been sealed before the call. A takedown that loops until nothing is kept ends there.

**Cause.** Both clients asked for the latest root, and then for a later one, and took that for one from after the call began. A cache keeps both answers for two or three seconds, which is several epochs of a busy registry. Go was mostly spared, since it lists by a URL that is seldom cached.

| Option | Against |
|---|---|
| Wait out the cache's lifetime | A front may keep answers longer, and so may a node that is cut off |
| Compare the root's time with the client's clock | It needs right clocks |
| Ask the nodes past the front | Their public ports may be closed to the publisher |
| **Send a delete whose condition cannot hold, and list at the epoch that decides it** | One write, which counts against the rate |

**Fix.** The last. That outcome is proven, and its epoch cannot have been sealed before the write was made. It takes the place of the wait for the next root, so the call is no slower.

**Cost.** An empty range now fails, where it gave zero, if its first shard takes no writes or the credential may delete nothing.
