# Over a slow uplink, the Node.js publisher stores nothing of a large call, and ends it all as `unknown`
State: fixed
Kind: broken promise
Found by: an independent tester of the clients

**How it showed.** One `write` of 4,000 records of 1 KB, over 2 Mbit/s, ended after 37 s with every record `unknown` and none stored. `import` stored the same records over the same link in 20 s.

**Cause.** `Lanes.request` (`js/src/lanes.ts`) sends up to 4 MiB at once, and `post` (`js/src/primaries.ts`) gives a request 12 s, the upload included. Each retry is as large. [The Go client's fix](import-unknown-on-slow-uplink.md) has no counterpart here.

**Fix.** As in Go, a node that was silent gets requests of 16 KiB, eight at a time, and quick answers double them (`js/src/uplink.ts`). A large value then gets
more time, by its size. Waiting behind writes that the node decides uses no patience. A backlog is handed back for another try when the node stops deciding,
and after 30 s, so that writes that never left get new ids.

**Test.** `js/test/patience.test.js`, and the tester's script.

**Cost.** The first 12 s on such a link are wasted, and a node that was paused gets fewer writes for some epochs. [A later fix](ts-large-values-share-a-slow-uplink.md) deals with several nodes, and with ids that ran out.
