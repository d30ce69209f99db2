# Without sealers, an archive refused epochs that it kept
State: fixed
Kind: broken promise
Found by: a tester (a model)

**How it showed.** After interim seals and a raised retention, an archive that reached no sealer said that its oldest epochs had expired. It came with [asking the others](expired-epochs-come-back.md), and was never released.

**Cause.** It applied by count alone every shorter retention that a contact named, even those that it had already applied by count and time.

**Fix.** The file `contacts` says which it has heard of.

**Test.** `TestARetentionThatWasAppliedByTimeIsNotAppliedAgainByCount`.

**Cost.** None.
