# After an upgrade, nodes served an empty shard map until the sealers resumed
State: fixed
Kind: broken promise
Found by: a tester (a model)
Test: `TestTheMapOfAnEarlierReleaseIsServedWholeOrNotAtAll`

**How it showed.** One machine of three did not return from the full stop of the upgrade from 3a833e14, so the sealers waited for `--lost`. The other nodes had every record, but gave a map without routes, and every client's read failed on that.

**Cause.** The map on a node's disk is a message. Decoding refused the version of format 5, but had already made an empty map, and `readMap` dropped the error.

**Fix.** `readMap` heeds the error. That alone only turned the failure into `unavailable`, since a client needs some map. So it also reads the file whatever its version is, because a map has had the same fields since format 5.
A release that changes those fields must give the file another name.
