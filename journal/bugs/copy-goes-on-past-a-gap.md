# A copy could go on past changes that a remote import had lost
State: fixed
Kind: lost data
Found by: a tester (a model), on real processes

**How it showed.** An `import` that could not confirm steps, as behind `ssh`, lost one. [Its bookmark](killed-import-leaves-a-copy-wrong.md) should stop the next run. In two cases that run succeeded, and the copy lacked the change for good.

1. The state had been moved without its `.confirmed` file.
2. The user changed to `--into` with the same state.

**Cause.** The feed's name and its last change were kept only in `.confirmed`. A state without that file looked like one of an earlier release, which must go on. And `--into` neither kept nor read a bookmark.

**Fix.** They are now an entry of the state's log, and the write that passes a step moves them too. `.confirmed` holds only what may be lost, and counts only for the feed that it names.
`--into` registers as a reader, with the code and the bookmark of `import`. A state that has only been printed has no feed, so its format and its cost are as before.

| Option | Remarks |
|---|---|
| Keep the feed's name and its last change in the state | Chosen. It mends the first case. Such a state stays a log when its watch ends, so `client.ParseWatchState` does not read it |
| Have `--into` stop at changes that nobody has confirmed | Chosen, unless a bookmark shows that the copy has them. It cannot see a remote bookmark, so it also stops once after a remote import that ended well, and says how to go on |
| Keep the bookmark in the copy itself | It would mend both, and the needless stops after runs that were applied in another way. It needs a key that the user has not asked for |

**A third case.** The same `--initial --state S --into` command was given the config of a new registry, as its user would after restoring the copy. It ran on without a word, and that registry had 86 of 286 records.
Pointed back at the first, it left out what it had written to the second. The state now names the registry that `--into` writes, and refuses any other (`TestAStateThatHasFedOneRegistryFeedsNoOther`).

A new, empty registry that a pipe feeds from an old state is [a bug of its own](old-state-feeds-a-new-registry.md).

**Test.** `TestAReaderStopsAtAGapInAStateThatHasLostItsConfirmations` has the first case, and `TestARemoteImportStopsAtAGapAndSaysHowToFillIt` has both. See also `TestAFeedOutlastsARewriteOfItsLog` and `TestAStateThatIsMovedBesideAnothersConfirmationsRepeatsItsSteps`.
