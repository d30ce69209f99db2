# An import with no bookmark takes a watch's file after a missed one
State: open
Kind: wrong answer
Found by: the model that wrote [the bookmarks](../exact-copies.md)
Test: `TestKnownACopyIsExactOrStops`

**How it shows.** A watch prints three runs into three files. The first is imported, the bookmark is lost, and the third is imported. That warns and exits with 0, and the copy lacks the second file's changes.

**Cause.** Only the bookmark says which files the copy has. Without one, `Registration.lastMark` believes the file.

**Why it is open.** A refusal is a small change, but it would refuse sound copies too. Release 17d23150 kept no bookmark of files, so each copy that it has fed would stop at the upgrade, and an import in a container without a volume would stop at every file.
A fix that keeps those working needs a mark in the copy, which was not built.
