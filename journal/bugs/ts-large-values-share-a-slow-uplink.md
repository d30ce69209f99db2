# Large values for several nodes all time out together on a slow uplink, and end `unknown`
State: open
Kind: broken promise
Found by: an independent tester of the clients' fixes

**How it showed.** The Node.js publisher wrote a value of 1 MB to each of five primaries over 1 Mbit/s. That takes 42 s, and the manual allows 90. All five ended `unknown` after 45 s,
and one or two were stored. Five values for one primary were all sealed. Fifteen values of 200 KB over 512 kbit/s fail in the same way, and in two runs of three `import` ended two or three of them as `unknown` too,
though one crosses that link in 3.1 s of the 7 that the manual allows. Small records for five nodes can also end `unknown` in Node.js: 741 of 5,000 of 1 KB did, over 1 Mbit/s with a queue of 1 s.

**Cause.** [The fix for slow uplinks](ts-publisher-fails-on-slow-uplink.md) keeps an `Uplink` (`js/src/uplink.ts`) for each node, and each always lets one value go. They share the one slow link,
so each gets a fifth of it, which is under `SLOW_BYTES_PER_MS`. The more nodes, the faster the link on which this happens. Waiting for another node's upload is not excused either, so the second attempt uses up the 30 s.
A node gives a body 30 s, which is less than the publisher gives 1 MB, and then answers `bad_input`, which `Publisher.persist` takes as final. The Go client's `client/uplink.go` also narrows each stream by itself.

**Test.** The tester's script, among the known issues. The control has the same values for one primary. `WITH=import RATE=512kbit SIZE=200000 EACH=3` shows it in Go, at times.
