# A copy can go on past changes that a remote import has lost
State: open
Kind: lost data
Found by: a tester (a model), on real processes

**How it showed.** An `import` that could not confirm steps, as behind `ssh`, lost one. [Its bookmark](killed-import-leaves-a-copy-wrong.md) should stop the next run. In two cases that run succeeded, and the copy lacked the change for good.

1. The state had been moved without its `.confirmed` file.
2. The user changed to `--into` with the same state.

A new, empty registry that is fed from an old state also gets only the later changes, without a word. The source loses nothing in any of these.

**Cause.** The feed's name and its last change are kept only in `.confirmed`. A state without that file looks like one of an earlier release, which must go on. And `--into` neither keeps nor reads a bookmark.

**What might mend it.** None of these was built.

| Option | Remarks |
|---|---|
| Keep the feed's name and its last change in the state | It mends the first case, and changes a stored format |
| Have `--into` stop at changes that nobody has confirmed | It cannot see a remote bookmark, so it would also stop after every remote import that ended well |
| Keep the bookmark in the copy itself | It would mend all three, and the needless stops after runs that were applied in another way. It needs a key that the user has not asked for |

Test: `TestAReaderStopsAtAGapInAStateThatHasLostItsConfirmations` is expected to fail. It has the first case.
