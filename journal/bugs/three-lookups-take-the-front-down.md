# Three valid lookups made the shipped nginx front refuse every reader for ten seconds
State: fixed
Kind: security
Found by: an independent tester of the HTTP API

**How it showed.** A range with a prefix of 1,024 bytes is redirected with a `Location` of over 4 KiB. nginx counted that as a failure of the node, and after three had no node left.

**Cause.** `deploy/nginx.conf` left `proxy_buffer_size` at 4 KiB, and let nginx pass over every node at once.

**Fix.** The buffer has 8 KiB. The nodes are also listed as backups that are never passed over, so no other way of making a request fail can shut readers out.
`max_fails=0` alone would have kept a paused node in use, at 8 s for each of its requests.

**Test.** `TestLongRedirectsPassTheFront`. In the original case 0 of 16 later reads now fail, and its control passes.

**Cost.** Operators must install the new file, and list each node twice.
