# The Go client gives a new id to a write that it has signed, so a dishonest primary can apply it twice
State: fixed
Kind: broken promise
Found by: reading the code

**How it showed.** Only in a test. Two writes for two nodes were signed together, and the stream of the second closed before it left. It later left under a newer epoch. From what had been
sent, the test rebuilt its first proof, and the replicas' checker took both copies as different writes. Had it been canceled meanwhile, it would have ended `refused`,
though a node that guessed its key and value could still apply it. It takes a dishonest primary, and a stream that ends while a group is being signed.

**Cause.** `pending.left` (`client/pending.go`) was set when a message was launched. But one signature covers the group, and a write's path can be computed from its neighbours'.

**Fix.** A write keeps its id from the moment that it is signed. If its stream has closed by then, the attempt ends as it would have an instant later: in doubt, and to be repeated.

A new nonce at each renewal, [as in Node.js](ts-large-values-share-a-slow-uplink.md), would not have done: the Go client's nonces count up, so a neighbour gives the old one away.
Those of Node.js are each random, and no node sees the old one.

**Cost.** Such a write ends `unknown` in place of `refused` if all its retries fail.

**Test.** `TestAWriteThatWasSignedAndNeverLeftCannotLandTwiceOrAfterARefusal`.
