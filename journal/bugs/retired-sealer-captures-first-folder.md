# One retired sealer can make itself every sealer of a process that returns from its first folder
State: open
Kind: security
Found by: an independent tester of membership

**How it showed.** With a retired sealer's folder, a program sent such a node an introduction that ended with its own succession and named itself in every seat. The node saved that, and refused the present sealers from then on.

**Cause.** It came with [introductions](first-folder-after-sealers-replaced.md). `checkIntroduction` believes one signature from the end of any part of the chain, and the first introduction shuts out all later ones.
By reading, a retired sealer that is started again can do the same to a sealer's first folder by mistake, since sealers introduce themselves while none leads.

**What is left.** No fix has been tried. The process should keep the chain that it was shown, and follow a longer one. Introductions stay: without them no first folder could return once its sealers had been replaced,
and a founding sealer's disk could mislead one before too. Clients still check every proof and root.

**Test.** The tester's script, among the known issues.
