# What a client makes of a proxy's replies, and where nodes may send it

## The problem

Both clients took every reply of status 200 for a node's. A maintenance page therefore failed to decode, counted as a forged proof, and ended `watch` with exit code 5.
They took every other reply for a node that is away, so a rate limit made them ask more: a read of 20,000 keys behind a limit of 10 requests
a second sent about 600 requests in 2 s, of which under 40 were served, and gave up. Apart from that, any node could name any address.

## Whose reply is it?

| Option | Why not, or why |
|---|---|
| Its `Content-Type` | nginx gives `application/octet-stream` to a page whose type nobody set, and gateways send pages in JSON. Some fronts rewrite the type |
| A header that only nodes send | Nodes of earlier releases lack it, a browser hides it unless it is exposed, and a front may drop it |
| **Its body** | Chosen. A binary reply starts with the byte 1, a reply in JSON has a member that the API always sends, and a refusal names an epoch or other nodes |

A liar can imitate a proxy, and gains nothing that silence would not give it. For the same reason the Go client no longer calls a reply false when it merely does not decode.

## Keeping to a rate limit

All the ways to one front share a throttle. It pauses for `Retry-After`, and then spaces requests by a gap that doubles with each push-back and shrinks with each answer.

- The first plan obeyed every 429. A lying node behind the front could then send one with a minute's `Retry-After`, and stop all of a client's reads. So it takes
  the ways `attempt=1` and `attempt=2`, which the shipped front sends to different nodes. Behind a balancer that picks nodes at random, a liar can still cause such a pause now and then.
- At first it took all three ways. Retries go first in the queue, so the first way was never among them, and no push-back counted. 100 TypeScript reads were refused 398 times.
- Doubling alone settles where every third request is served. 120 Go reads were refused 461 times. With a little growth for each lone refusal, which is bounded by the last confirmed gap, they were refused 83 to 243 times in three runs.
- A limit on requests at once, in place of a gap, was not built. A limiter that allows no burst would then serve one request for each pause.

The read of 20,000 keys, through nginx, took 14 s in one run: 160 requests served, and 63 refused.
A read's time does not run while the front serves others under the throttle, or the longest queue would fail by itself.

## Addresses

The rule is applied to the address that is about to be dialled, so a name cannot change between the check and the connection. The seeds' names are looked up only when
some address needs them. Using only the seed addresses that had been connected to was stricter, and would refuse a whole cluster to a client on one of its machines, whose own name resolves to a loopback address.
A publisher behind a front may dial private addresses, since the manual promises that such nodes need no public ones, and TLS sends nothing until it has verified a node.

A browser shows no script a name's addresses, and an HTTP proxy may resolve names that the client cannot. There, only addresses that the client can see are checked.
