# The root log

A root does not name its epoch, so something signed must. It has to serve a phone that is online, a receipt that
is opened years later, and witnesses that we do not run.

## Headers are leaves

Each epoch's header is a leaf of an RFC 6962 log, and the sealers sign its C2SP checkpoint. Putting the state root
in the checkpoint itself does not work with unmodified witnesses (from the design study). The checkpoint has no
extension lines. An unmodified litewitness 0.9.0, given three sealers' keys for one origin, cosigned checkpoints of
sizes 2, 7 and 12 that different pairs of sealers had signed, and `CheckWitnesses` accepted each. The end-to-end
tests now build and run it too.

## A binary signed root, not a signed note

A signed note has many encodings: the order of signatures, unknown signers, repeated lines. Every verifier would
have to parse it the same way. So a signed root carries only the size, the hash and raw signatures, and the verifier
rebuilds the checkpoint's text from the pinned registry id. No text is parsed, and no origin can be confused. A
note is written only for a witness.

A signed root's checkpoint may be later than its header. Any old epoch can then be served under a recent checkpoint,
so sealers need not keep signatures for ever, and a checkpoint that witnesses cosigned now and then covers every
epoch before it.

## Successions travel in the signed root

When a sealer is replaced, a shipped key must follow. Three ways were weighed; only the last was built.

| Way | Why not, or why |
|---|---|
| An endpoint that serves the newest key | One more request and failure mode in each client. A new receipt would not verify offline with an old key |
| Key changes as leaves of the log | Leaf number E would no longer be epoch E, and each change would need an inclusion proof under a checkpoint that the old sealers signed |
| The whole chain in every signed root | No protocol at all, and receipts are self-contained. It costs about 360 bytes for each replacement among five sealers, in every signed root after it |

A client that already knows a succession compares its terms and skips its signatures. Each succession signs the
terms of all earlier ones but not their signatures, because two honest holders may have gathered different majorities.

The chain is limited to 1,024 successions. Long before that its size would hurt, and clients should then say how
many they know. A succession changes only the sealers: a new verifying key needs a new version of the format.

What stays open is the usual long-range attack. Whoever gets a majority of retired keys can fool a client whose key
predates their retirement. The threat model says so.

## Nodes prove consistency without the sealers

Every client that moves to a new root wants a consistency proof, and five sealers cannot serve them all. Copying
the log to each of 30,000 nodes is wasteful, and a node may miss any number of notices. But the inclusion proof of
a log's last leaf is exactly the list of complete subtrees to its left. So `Tail` learns all that it needs from the
signed roots that a node gets anyway, starts at any epoch, and recovers after a gap. Only a proof that reaches
into a gap, or back beyond the tail, goes to a sealer.
