# A resumed watch of a key hid its versions, and said that nothing was hidden
State: fixed
Kind: wrong answer
Found by: a tester (a model), on real processes
Test: `TestStatesAndConfigsFromBeforeKeepHistoryHideNothing`, and its twin in `js/test/history.test.js`

**How it showed.** A watch of one key began with a config from before `keep-history`, and was resumed with the new one. The key was swapped and swapped back. Both clients gave no version and no `netOnly`, and an audit accused an honest registry. The command called the state another watch's.

**Cause.** A key's span took in its versions only when the watch began, and the span is saved. `netOnly` went by the config alone.

**Fix.** One function adds the versions to spans, at the start and before each step. A step that needs wider spans proves them afresh, and reports only the versions after the watcher's own epoch. So nothing is hidden even in that step. Refusing the state would have been simpler, but would hide exactly the swap that its owner wants to see. It costs one reading of the watched keys, once.
