// Package sched owns a process's cores and disk. It divides them among three kinds of work, each of
// which has a share and lends what it leaves (journal/scheduler.md).
//
//	batches, and upkeep that service waits for   60% of each core that they want
//	reads                                        60% of those too, or 30% beside such upkeep
//	other upkeep                                 15%
//
// While more writes are offered than the process takes, reads get half of what they and the jobs use, so each pays its part
// of the overhead (journal/overload-with-reads.md). Reads that stay past their share are refused, and do not wait (journal/refusing-reads.md).
//
// The kernel does the fine work. Jobs run on threads that yield, so a read starts at once, in this process
// or any other. The scheduler only measures what each kind has had, and decides when more may begin.
//
// [Turns] decides that for jobs. It has no clock and no threads, so the simulation runs it too.
// A [Scheduler] runs the jobs of a real process, and its [Gate] holds reads back while jobs are behind.
// With no job waiting, nothing here sets a timer or makes a system call.
package sched
