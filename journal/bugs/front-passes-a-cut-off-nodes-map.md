# In a network split, a publisher behind a front fails writes to healthy shards
State: fixed
Kind: broken promise
Found by: an independent tester of the fix for a cut-off node's map

**How it showed.** Two nodes of five were cut off from their peers. They were the first two of the three in `deploy/nginx.conf`. The Node.js publisher got `no_quorum` for 25 of 280 and 30 of 240 writes
to shards with two members beside the sealers. Before [that fix](go-client-keeps-a-cut-off-nodes-map.md) it was 50 of 280, and with seeds in place of the front none.
The Go client sealed all, but half took over 5 s, and up to 19 s. With only the front's first node cut off, none of its writes took 5 s.

**Cause.** This is from reading the code. `Routes.fetch` in `js/src/primaries.ts` and `fetchMap` in `client/routes.go` ask for a map and a root in two requests. A front may send them to different nodes,
or answer one from its cache, so a healthy node's root vouches for a cut-off node's map.

A Go client that wrote only to healthy shards was slow too, up to 9 s. So its delay may have a second cause: behind a front, `askSigned` cannot ask the primary for the root that confirms a write.

**Fix.** A root's reply names its node's version of the map, so behind a front a map counts only if it is as new. Maps and the roots that confirm writes are also asked for in six ways, not three,
since the front gives the second and third to its first two nodes. The Node.js publisher then sealed 240 of 240.

**Tests.** `TestAFrontsRootDoesNotVouchForAnotherNodesMap`, and its twin in `js/test/routing.test.js`.
