# An ordinary signal handler crashed a program that uses the C library
State: fixed
Kind: crash
Found by: a tester (a model)

**How it showed.** With a timer of 1 ms and a handler from `signal`, about one program in four aborted within 500 checks.

**Cause.** Go needs `SA_ONSTACK` on every handler, and sets it only on those that exist when it is loaded. Without it the kernel writes a signal's frame over a goroutine's stack.

**Fix.** Every call begins in C, and sets the flag on all handlers. The library's own threads block the program's signals, as far as Go lets them, so a handler that comes between calls does not run there.
That alone moved handlers to Go's signal stack of 32 KiB, which a second tester overran. So each calling thread also gets a stack of 8 MiB, with a guard.
Blocking signals for the length of a call would have held up Ctrl-C for as long as a fetch takes.

**Test.** `TestOtherLanguages`, with its `signals.c`.

**Cost.** Each call makes one system call for each signal number. That was not timed.

**What remained.** A thread that already had a small signal stack kept it, and a handler with a large frame then overran that. Each call now replaces a stack that is smaller than the library's.
A thread that never calls the library cannot be reached from inside it, and Go itself sets `SA_ONSTACK` when it is loaded, so the header names the runtimes that are at risk.
