# A pipe from an old state, or files with one missing, left a copy short
State: fixed
Kind: lost data
Found by: reading the journal, which called it a limit
Test: `TestNoOtherUseOfAStateLeavesACopyShort`

**How it showed.** A pipe into a new, empty registry got only the later changes. Files of a watch's output were imported with no check for a gap.

**Cause.** A reader without a bookmark believed confirmations that did not say whose they were. A file's start line had nothing to check.

**Fix.** A confirmation is now a whole bookmark, with the copy's name, and the state carries the last one. So a lost bookmark still costs nothing, and another registry stops. A file's start line names its source, keys and epoch, and `import` keeps a bookmark for those.

**What is left.** The first run after an upgrade still believes the confirmations of 17d23150, which name no copy. A file that follows no bookmark gets only a warning, since its user may have imported the others with that release, or may want only those changes.
