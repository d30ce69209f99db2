# With no fault, an import gave up lines when their shard split
State: fixed
Kind: broken promise
Found by: a tester (a model)

**How it showed.** Eight imports into a kept prefix ended with hundreds of lines `refused: not_primary`.

**Cause.** Writes spent their patience waiting for their turn, so the first refusal by a replaced primary was final. Only a transaction's parts had their patience renewed for that.

**Fix.** Every write's patience starts again once, at the first such refusal, in Go and TypeScript. `Write.Again` has the one list of reasons for which the importer and the bulk delete go on after that.

**Test.** `TestAWriteThatWaitedItsTurnOutlastsAChangeOfPrimary`.

**Cost.** A plain write that is first kept waiting and then finds its shard down can take twice its patience to be refused. A transaction that is in doubt or only overloaded no longer gets a second patience.
