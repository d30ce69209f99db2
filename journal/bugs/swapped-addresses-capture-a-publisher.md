# A publisher that once reached the wrong node under a name went on writing to it
State: fixed
Kind: hang
Found by: a tester (a model)

**How it showed.** Two machines exchanged addresses, and their names followed a little later. A third of a running publisher's writes were then refused as `not_primary`, for good.

**Cause.** Connections were kept by URL, whoever had answered, and the retries kept them from going idle.

**Fix.** Go opens a stream only to the node that the shard map has under that URL. Node.js pools connections beneath the code that knows the map, so it closes one that has answered `not_primary`.

**Test.** `TestAStreamDoesNotStayWithTheWrongNode`, and "a connection does not stay with the wrong node" in js/test.

**Cost.** In Node.js, a handshake after each reply with such a refusal. That was not timed.
