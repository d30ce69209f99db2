# Transactions on few nodes are never shed, and a light publisher pays for a heavy one
State: fixed
Kind: broken promise
Found by: a reviewer (a model), with a test of the leader's book alone, and the run at the full size
Test: `TestT11TheLeaderShedsHoweverFewNodesHaveTheParts`, `TestT11ALightPublisherIsNotShed`, `TestT11HeavyPublishersGetEqualShares`, `TestT11OnlyTheNamedQueuesAreRefused`

**How it showed.** With time for 20,480 parts, the leader called 20,370 of 200,000 that lay on 246 nodes, and 195,020 if they lay on 61. Keys under one prefix make that ordinary.
When it did shed, every publisher lost the same share, except for one that tried request ids until the fingerprints suited.

**Cause.** Against liars, each node counted for four equal shares at most, and what it listed beyond that was handled without any limit. One share held for all publishers and never changed its choice of fingerprints.

**Fix.** Each queue of publishers has its own share, and a node that lists more than it is believed for has shares of its own too. See [the design](../shedding.md).

**Cost.** The turns take five more bytes for each queue that is shed. A node hashes the certificate of each part that comes while anything is shed.
