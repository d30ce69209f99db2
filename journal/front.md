# Reading through one URL

Behind plain nginx, a check of v0.1.0 saw 8 to 14 of 100 TypeScript reads fail with `not_held`: the client was referred to
nodes that an HTTPS page cannot reach. The Go client read the shard map, and went around the proxy. And no read of the latest
epoch could be cached.

## Who finds the holder

| Option, only the last built | Against it |
|---|---|
| The proxy tries node after node | nginx does not retry on 421, and three nodes in thousands hold a key |
| The proxy follows the nodes' redirects | Most CDNs cannot. An untrusted node would choose where the proxy connects, so it needs a list of all nodes |
| A path for each node, `/node-7/v1/...` | The same list, and readers who pick different replicas share no cache |
| A node fetches what it lacks, when asked with `forward=1` | One more hop, paid by the nodes |

With the last, the proxy needs no knowledge at all. A node asks only addresses from its shard map, with `local=1`, so there are no loops.

## What a crowd shares

Fetching the root and then the key at that epoch would make every proof immutable. But it costs each read two round trips, and the
root still needs a short lifetime. So the latest answer itself may be kept for a second.

A TypeScript reader sends the newest epoch that it has seen, which would give phones of every age a URL of their own. It now asks
without that first, and again with it only if the answer is older. A Go client has always just fetched a root, so its URLs agree already.

nginx's cache lock makes waiters look again only every 500 ms. `proxy_cache_use_stale updating` avoids the wait, but can serve an
answer that is minutes old. `stale-while-revalidate=1` in the node's reply bounds that.

In `TestReadsThroughNginx`, 20 clients read one key 200 times. Three of the reads reached a node, at a named epoch and at the latest.

## Lies in a cache

A client has only one URL to turn to, and the cache would hand it the same lie again. A random parameter would get past that, but
slow answers are retried too, and a crowd that all did so would hit the nodes at the worst moment. So there are three fixed attempts.
Each has its own cache entry and starts at another holder, and the later two are kept for a second at most. In Go they are three
nodes to the code that retries and hedges, which therefore needed no change.
