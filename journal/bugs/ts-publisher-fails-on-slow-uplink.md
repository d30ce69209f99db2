# Over a slow uplink, the Node.js publisher stores nothing of a large call, and ends it all as `unknown`
State: open
Kind: broken promise
Found by: an independent tester of the clients

**How it showed.** One `write` of 4,000 records of 1 KB, over 2 Mbit/s, ended after 37 s with every record `unknown` and none stored. `import` stored the same records over the same link in 20 s.

**Cause.** `Lanes.request` (`js/src/lanes.ts`) sends up to 4 MiB at once, and `post` (`js/src/primaries.ts`) gives a request 12 s, the upload included. Each retry is as large. [The Go client's fix](import-unknown-on-slow-uplink.md) has no counterpart here.

**Test.** The tester's script, among the known issues. The control uses `import`.
