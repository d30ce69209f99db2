// Package workers runs short tasks on goroutines that have run others. A new goroutine must first grow its
// stack to the depth of the task, which was 2% of a small node's work (journal/quiet-nodes.md).
package workers

import "sync/atomic"

// mostIdle goroutines wait for a task, which is enough for a message to each of a node's peers. They last as long as the process.
const mostIdle = 16

var (
	tasks = make(chan func())
	idle  atomic.Int32
)

// Go is the go statement, for a task that does not lock its thread. It never waits.
func Go(task func()) {
	select {
	case tasks <- task:
	default:
		go serve(task)
	}
}

func serve(task func()) {
	for task(); idle.Add(1) <= mostIdle; task() {
		task = <-tasks
		idle.Add(-1)
	}
	idle.Add(-1)
}
