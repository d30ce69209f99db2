# A value stayed for good on a sector that read only now and then
State: fixed
Kind: broken promise
Found by: a model that ran new seeds of the simulation

**How it showed.** With seed 1000002 of `TestNodesOutliveSectorsThatStayBad`, a member still refused some reads of a pin a quarter of an hour after its sector had gone bad.
It had been repaired twice, and the status counted its copy as whole.

**Cause.** A table whose rows could not be read was written anew, but not one of whose values could not. A repair that happened to read the value found nothing to fetch.

**Fix.** A failed read of a value has its table folded too.

**Test.** `TestATableIsWrittenAnewAfterAValueCouldNotBeRead`.

**Cost.** One fold for each such table. Not measured.
