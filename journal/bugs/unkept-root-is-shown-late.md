# After two sealers have gone back at once, one that was cut off can show a root that they have replaced
State: fixed
Kind: wrong answer
Found by: reading the code, and then shown in the simulation

**How it showed.** A and B sign an epoch without C, and A is cut off before any node has the root. A copy of A starts, and B restarts, both from disks of before that seal. Every node answers their roll call,
and they give the epoch another root. A node that has answered, and has no newer root yet, then hears the first A and takes its root, from a notice or when it fetches one for a reader.

Of five sealers, two old disks would do without a copy. That destroys a second copy before the first is rebuilt, which the manual excepts. The history above destroys only one.

**Cause.** A node's answer to the roll call says what it has kept, and promises nothing. It still takes a root from any sealer that knows its boot.

**Attempts**, none kept.
- *A lease.* A sealer sent a root that no node was known to have kept only while it had heard most sealers within a second. That did not mend a notice that was already under way, which is the
  usual case: A sends its notices as it signs, and a connection delivers them when the cut heals.
- *The answer as a promise, in memory.* A roll call asked each node by a new message, and counted only answers that named the call. The node counted the calls that it had answered, and took only notices with its
  present count. A sealer used a new count only after most sealers had since checked in with its own boots. No boots are ordered, so no restore can make a node refuse roots for ever.
  That mended both cases with notices, and the sealer's other tests passed. But a node that restarts forgets its promise, and fetches roots for readers before its boot is registered. It still showed A's root.
- *With that, no fetch of a root that the sealer does not know to be kept.* That mended the restart too. But over a dozen of the sealer's tests failed, some with no fault: a sealer refused the newest root
  until a node had reported it, and after a restart old ones too. By reading, it also has a gap. Nodes tell what is kept by its number, so A may take word of the second root for word of its own.

**Options**, none built.
- *The promise on the node's disk.* That tells a restarted node from one that has merely missed a root. But every roll call would wait for each node's disk, a full one too, and the stored format would change.
- *Both later attempts, with kept roots named by their hash,* and with replies that only mark a root as not known to be kept, for the node to judge. That may serve. It changes every fetch of a root, and the rule for nodes that are away.
- *A new boot for each node at a roll call.* That voids old notices, but not a fetch. And every shard would need a new primary.

**Cost.** That node can acknowledge writes under a root that the log does not have. Clients and witnesses that hold the one root refuse the other.

**Fix.** The first option, for a few nodes only: [keepers](../keepers.md) store a promise, and mark an entry before it is signed. A founder therefore learns of every root that was ever signed, and waits for the log that has it.

**Tests.** `TestARootThatNoNodeHasSeenIsNotReplaced`, and with the nodes' own code `TestARestartedNodeFetchesNoRootThatWasReplaced`.
