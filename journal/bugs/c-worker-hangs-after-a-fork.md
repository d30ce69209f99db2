# A C worker that followed the manual hung after a fork
State: fixed
Kind: hang
Found by: a tester (a model)

**How it showed.** A program that was linked with the library forked, and opened its first registry in the child. `shardroot_fetch` never returned.

**Cause.** Go's threads start when the library is loaded, and the manual spoke of the first registry. Only Python had a guard.

**Fix.** The guard is in the library, before any Go runs, and its message says what to do. No Go runtime can be started again after a fork, so the manual now says to load the library afterwards.

**Test.** `TestOtherLanguages`, with its `signals.c`.

**Cost.** One `getpid` for each call.
