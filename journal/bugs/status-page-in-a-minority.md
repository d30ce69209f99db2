# Seen from a site that is cut off, the status page says that sealing has stopped
State: open
Kind: wrong answer
Found by: an independent tester of the clients' fixes

**How it showed.** A site with two of five nodes and the operator's browser was cut off from the other nodes and all sealers. After 15 s the page said "Sealing has stopped",
while the other site sealed every 2 s. That is the verdict on which an operator would start to recover the sealers.

**Cause.** [The page asks up to five other nodes](status-page-says-sealing-stopped.md), and `secondOpinion` (`js/page/others.ts`) prefers `same` to `silent`. So one
neighbour that is cut off too outweighs any number that do not answer. By the code, so does the page's own node, if the page was opened under another name than the map has.

**Test.** The tester's script, among the known issues. In the control the browser reaches both sites.
