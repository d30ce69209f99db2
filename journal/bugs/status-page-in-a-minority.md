# Seen from a site that is cut off, the status page says that sealing has stopped
State: fixed
Kind: wrong answer
Found by: an independent tester of the clients' fixes

**How it showed.** A site with two of five nodes and the operator's browser was cut off from the other nodes and all sealers. After 15 s the page said "Sealing has stopped",
while the other site sealed every 2 s. That is the verdict on which an operator would start to recover the sealers.

**Cause.** [The page asks up to five other nodes](status-page-says-sealing-stopped.md), and `secondOpinion` (`js/page/others.ts`) prefers `same` to `silent`. So one
neighbour that is cut off too outweighs any number that do not answer. By the code, so does the page's own node, if the page was opened under another name than the map has.

**Fix.** The page asks up to 16 other nodes, and says that sealing has stopped only if all of them answer and none has a later root. If some are silent, it names
both causes. A majority of nodes would not do, since the sealers need not be with it.

**Test.** `js/test/page.test.js`, and the tester's script.

**Cost.** While a node is down too, a true stop gets the weaker verdict. If every node is cut off from sealers that go on, the page [still said](status-page-without-sealers-in-reach.md) that sealing had stopped.
