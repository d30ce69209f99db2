// Package pace is a node's flow control. A node takes a write only when it has the time and the memory
// for it, so overload makes senders wait and wastes no work. One loop does that:
//
//	senders ──> Credit ──> Rounds ──> jobs, here and on a backup
//	              ^           ^                    │
//	              │           └─────── Speed <─────┤ their time, and refunds
//	              └──── Allowance <──────┘         │
//	                        ^───────── Debt <──────┘ refunds that are late
//
// [Speed] measures what a write costs. The [Allowance] turns that, the node's memory and the backups'
// [Debt] into one number, the window, which [Credit] divides among the publishers. [Rounds] says when
// the writes that were taken are closed into batches, and [Budget] and [Offers] do so for transactions.
// Package sched keeps readers to their share, so that they cannot starve all this.
//
// The package does no I/O and reads no clock. Times are those of machine.Env.Now.
package pace
