package cli

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// logPatience is how long a line is waited for. It is far under the silence at which peers act.
	logPatience = 250 * time.Millisecond
	// maxQueuedLogBytes of lines wait for a reader that has stalled. Later ones are dropped.
	maxQueuedLogBytes = 1 << 20
)

// A logQueue keeps a server from depending on the reader of its log. While that keeps up, Write
// returns once the line is out, so the last line before an exit is not lost. Once a line has had to wait for
// logPatience, later ones are queued until the reader has caught up.
type logQueue struct {
	out io.Writer
	// dropped is told how many lines were lost, once the log works again. It may write to the queue.
	dropped func(lines int)

	mu          sync.Mutex
	lines       [][]byte
	queuedBytes int
	lost        int
	drained     chan struct{} // nil unless a goroutine is writing
	stalled     bool
}

// Write takes one whole line, and never fails.
func (q *logQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	if q.stalled && q.queuedBytes+len(line) > maxQueuedLogBytes {
		q.lost++
	} else {
		q.lines, q.queuedBytes = append(q.lines, bytes.Clone(line)), q.queuedBytes+len(line)
	}
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.drain()
	}
	drained, stalled := q.drained, q.stalled
	if q.mu.Unlock(); stalled {
		return len(line), nil
	}
	select {
	case <-drained:
	case <-time.After(logPatience):
		q.mu.Lock()
		q.stalled = q.stalled || q.drained == drained
		q.mu.Unlock()
	}
	return len(line), nil
}

func (q *logQueue) drain() {
	var err error
	q.mu.Lock()
	for len(q.lines) > 0 {
		line := q.lines[0]
		q.lines[0], q.lines = nil, q.lines[1:]
		q.mu.Unlock()
		_, err = q.out.Write(line)
		q.mu.Lock()
		if q.queuedBytes -= len(line); err != nil {
			q.lost++
		}
	}
	close(q.drained)
	lost := 0
	if q.drained, q.stalled = nil, false; err == nil {
		lost, q.lost = q.lost, 0
	}
	if q.mu.Unlock(); lost > 0 {
		q.dropped(lost)
	}
}
