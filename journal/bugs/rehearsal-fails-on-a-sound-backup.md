# `verify-export` now and then called a sound, live backup incomplete
State: fixed
Kind: wrong answer
Found by: a tester (a model)

**How it showed.** Beside a running archive, 4 of 240 commands said that a charter did not exist, and advised moving the archive's folder away.

**Cause.** The archive deleted its old charter as soon as it had stored the next, and a reader did not list again.

**Fix.** The two newest charters stay, if their text is the same. A reader that misses one lists again for as long as the listing changes.
The same loop also deleted charters of later epochs, as a second copy of the archive may have stored. It now deletes a later name only if that is damaged, or is another text for the same epoch.

**Test.** `TestACharterThatIsReplacedMeanwhileIsNotMissing` and `TestTheCharterThatWasStoredLastIsTheOneThatIsRead`.

**Cost.** One more object, and one more read a minute.
