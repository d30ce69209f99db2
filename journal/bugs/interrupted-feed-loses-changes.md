# Ctrl-C left the copy of `watch --state | import` wrong for good
State: fixed
Kind: wrong answer
Found by: an independent tester

Both programs get the signal. `import` cancelled its writes under way, though the watch had saved their steps as printed. After 47 interrupts and a last run that
exited with 0, 46 keys differed, in a prefix of 754 records. Killing only the watcher did no harm.

`import` now finishes a watch's lines at the first signal. With that, 16 interrupts left no difference. A pipe still confirms nothing, so [an `import` that is killed](killed-import-leaves-a-copy-wrong.md) needed
another cure.

Test: `TestAnInterruptedImportFinishesWhatAWatchPrints`.
