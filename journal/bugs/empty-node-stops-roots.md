# After a full stop no root came with three of four nodes up, one of them empty, although the manual said that over half suffice
State: fixed
Kind: hang
Found by: an independent tester of the operator's tools

**How it showed.** One machine stayed off and one node had a new disk. The leader waited for ever, and the dead node could not be removed, since the log took no entry.

**Cause.** The roll call counted only nodes that had kept a root, which the manual did not say. It named nobody, and the only way on was an override with a timeout.

**Fix.** An empty node now counts as an answer. Roots still do not resume by themselves in this case: the node that is off may be the only one that knows of the last root, and resuming without it
[signed epochs twice](one-epoch-signed-twice-k1.md). The leader names it, `--lost` with that name lets the sealers go on, and the manual says so.

**Test.** `TestAFullStopWithAnEmptyNodeAndALostOne`.

**Cost.** The case needs the operator's word.
