# The Node.js publisher dropped a condition that was undefined, and could call an applied write refused
State: fixed
Kind: wrong answer
Found by: reading the code

- `ifValueHash: undefined`, as from a lookup that found nothing, made the write unconditional. So did a condition on a class's getter. A condition that is
  named must now have a value. `retryOf: undefined` stays allowed, since the first turn of a retry loop passes it.
- Any status but 200 counted as a refusal, whatever its body. Now only the errors that a node gives before it takes a write do, and the rest are `unknown`.
- "Nothing was sent" was guessed from socket events, which a request that inherits a socket never sees. It is now read from the socket: no finished handshake.
- A TLS alert was recognised in the error's text, which a node can choose. It is now recognised by its code.
- `write` of one object in place of an array wrote nothing and resolved. `close` did not end retries. `NODE_TLS_REJECT_UNAUTHORIZED=0` switched off the check of the node.

Tests: `js/test/outcomes.test.js`. Cost: none measured.
