# The status page says that sealing has stopped when only the nodes are cut off from the sealers
State: fixed
Kind: wrong answer
Found by: reading the code

**How it showed.** In the page's test, every node answers with the same old root and none has a report from a sealer. The page said "Sealing has stopped". A cut between the nodes and sound sealers
looks just so, and that is the verdict on which an operator would start to recover the sealers.

**Cause.** The page [took the nodes' agreement](status-page-in-a-minority.md) for knowledge of the sealers, which it does not ask.

**Fix.** It says what it knows, that no node has a new root, and names both causes. The plain verdict is left for a leading sealer's own report.

**Test.** `js/test/page.test.js`.
