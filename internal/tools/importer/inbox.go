package importer

import (
	"errors"
	"sync"

	"github.com/shardroot/shardroot/client"
)

// An inbox carries lines from the reader, and results from the client, to Run
// in batches.
type inbox struct {
	changed chan struct{}
	taken   []ending

	mu        sync.Mutex
	room      sync.Cond
	lines     []line
	lineBytes int
	endings   []ending
	stopped   bool
}

type line struct {
	Record
	err error
}

type ending struct {
	unsent bool // the result is the importer's own, since the client took no write
	*Record
	client.Result
	compared bool // with the record that superseded it
	finding  finding
	latest   *client.Answer // with unapplied
}

func newInbox() *inbox {
	in := &inbox{changed: make(chan struct{}, 1)}
	in.room.L = &in.mu
	return in
}

func (in *inbox) signal() {
	select {
	case in.changed <- struct{}{}:
	default:
	}
}

// fill reads source until an error that is not a bad line, or until stop.
func (in *inbox) fill(source Source) {
	for more := true; more; {
		record, err := source.Next()
		_, badLine := errors.AsType[*LineError](err)
		in.mu.Lock()
		in.lines, in.lineBytes = append(in.lines, line{record, err}), in.lineBytes+record.weight()
		in.signal()
		for !in.stopped && (len(in.lines) >= maxReadAhead || in.lineBytes >= maxReadAheadBytes) {
			in.room.Wait()
		}
		more = !in.stopped && (err == nil || badLine)
		in.mu.Unlock()
	}
}

func (in *inbox) stop() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.stopped = true
	in.room.Signal()
}

func (in *inbox) takeLines() (lines []line) {
	in.mu.Lock()
	defer in.mu.Unlock()
	lines, in.lines, in.lineBytes = in.lines, nil, 0
	in.room.Signal()
	return lines
}

func (in *inbox) addEnding(e ending) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.endings = append(in.endings, e); len(in.endings) == 1 {
		in.signal()
	}
}

// takeEndings returns a slice that is valid until the next call.
func (in *inbox) takeEndings() []ending {
	clear(in.taken)
	in.mu.Lock()
	defer in.mu.Unlock()
	in.taken, in.endings = in.endings, in.taken[:0]
	return in.taken
}
