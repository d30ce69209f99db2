// Package importer streams the records of a file into a registry.
package importer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

const (
	// recordOverheadBytes is about the memory that an unfinished record takes
	// beyond its key and value.
	recordOverheadBytes = 256

	// maxUnfinishedBytes bounds the memory of an import. The nodes' credit sets its pace.
	maxUnfinishedBytes = 384 << 20

	// maxReadAhead bounds the records parsed and not yet taken in.
	maxReadAhead      = 4096
	maxReadAheadBytes = 4 << 20
)

// A Writer is what Run needs of a client.Client.
type Writer interface {
	Submit(ctx context.Context, writes []client.Write, done func(i int, r client.Result)) error
	StartGet(ctx context.Context, key []byte, done func(*client.Answer, error), options ...client.ReadOption)
	Get(ctx context.Context, key []byte, options ...client.ReadOption) (*client.Answer, error)
	GetAt(ctx context.Context, key []byte, epoch uint64) (*client.Answer, error)
	WriteRate() int
}

// A Client is the Writer of a real registry.
type Client struct{ *client.Client }

// GetAt implements Writer.
func (c Client) GetAt(ctx context.Context, key []byte, epoch uint64) (*client.Answer, error) {
	return c.Get(ctx, key, client.AtEpoch(epoch))
}

// Events are called one at a time, on the goroutine that called Run.
type Events struct {
	BadLine  func(*LineError)
	Unsealed func(Record, client.Result)
	Progress func(Summary)
	// Waits is told why a Feed cannot be sent yet.
	Waits func(error)
}

// A Summary counts each line that is not blank or the first header once.
type Summary struct {
	// Sealed records are shown by the root of an epoch, even if another writer's equal record came last in it.
	Sealed int `json:"sealed"`
	// Replaced records gave way to a later line with the same key.
	Replaced   int    `json:"replaced"`
	Superseded int    `json:"superseded"` // by somebody else's write of another value
	Refused    int    `json:"refused"`
	Unknown    int    `json:"unknown"`
	BadLines   int    `json:"bad_lines"`
	Headers    int    `json:"repeated_headers"` // skipped
	Epoch      uint64 `json:"epoch"`            // by which all of Sealed were sealed
}

// Run writes every record of source, and returns when each has an outcome. A
// key has one write under way at a time, so its last line wins whatever is
// retried. It returns nil only if it came to the end of source. After an error,
// the Summary covers the records read before it.
func Run(ctx context.Context, w Writer, source Source, events Events) (Summary, error) {
	r := &run{
		writer: w, events: events,
		inbox:   newInbox(),
		busy:    map[string]*Record{},
		repeats: map[string]*repeat{},
		hopedAt: time.Now(),
	}
	if feed, ok := source.(Feed); ok {
		r.feed = &feed
	}
	go r.inbox.fill(source)
	defer r.inbox.stop()
	stopped := ctx.Done()
	for r.reading() || len(r.busy) > 0 {
		select {
		case <-r.inbox.changed:
		case <-stopped:
			stopped = nil
		}
		r.stop(ctx.Err())
		for _, e := range r.inbox.takeEndings() {
			r.end(ctx, e)
		}
		if r.reading() && r.unfinishedBytes < maxUnfinishedBytes {
			r.takeIn()
		}
		r.stop(r.steps.confirm())
		r.send(ctx)
		events.Progress(r.summary)
	}
	return r.summary, r.err
}

type run struct {
	writer Writer
	events Events
	inbox  *inbox
	feed   *Feed // nil for a file

	// busy holds the keys with a write under way, each with its next record or nil.
	busy            map[string]*Record
	repeats         map[string]*repeat
	ready, again    []Record // Those in again may have ids that are running out, so they never wait behind the others.
	unfinishedBytes int
	steps           steps
	// hopedAt is when a record was last sealed, or the run began.
	hopedAt time.Time
	lately  tally // of the sealed records

	summary  Summary
	lastLine int   // that was taken in
	atEnd    bool  // the source has said that it has no more
	err      error // why the run stopped early
}

func (r *run) reading() bool { return !r.atEnd && r.err == nil }

// stop ends the reading for a cause outside the source, unless that is nil.
func (r *run) stop(cause error) {
	if cause == nil || r.err != nil {
		return
	}
	if r.err = cause; !r.atEnd && r.lastLine > 0 {
		r.err = fmt.Errorf("nothing after line %d was read: %w", r.lastLine, cause)
	}
}

func (r *Record) weight() int { return len(r.Key) + len(r.Value) + recordOverheadBytes }

func (r *run) takeIn() {
	for _, line := range r.inbox.takeLines() {
		bad, isBad := errors.AsType[*LineError](line.err)
		switch {
		case line.confirm != nil:
			r.steps.end(line.Line, line.confirm)
			if r.summary.BadLines > 0 {
				r.stop(errors.New("the copy lacks a line that could not be read")) // No later step could be confirmed.
			}
		case line.err == nil:
			r.lastLine = line.Line
			r.admit(line.Record)
		case isEnd(line.err):
			r.atEnd = true
		case !isBad:
			r.err = line.err
		case errors.Is(bad, ErrRepeatedHeader):
			r.lastLine = bad.Line
			r.summary.Headers++
		default:
			r.lastLine = bad.Line
			r.summary.BadLines++
			r.steps.unfinished++
			r.events.BadLine(bad)
		}
	}
}

func (r *run) admit(record Record) {
	r.unfinishedBytes += record.weight()
	r.steps.unfinished++
	next, busy := r.busy[string(record.Key)]
	if !busy {
		r.busy[string(record.Key)] = nil
		r.ready = append(r.ready, record)
		return
	}
	if next != nil {
		r.unfinishedBytes -= next.weight()
		r.steps.finish(next.Line)
		r.summary.Replaced++
	}
	r.busy[string(record.Key)] = new(record)
}

func (r *run) send(ctx context.Context) {
	for n := r.sendable(); n+len(r.again) > 0; n = r.sendable() {
		records := r.ready[:n:n]
		if len(r.again) > 0 {
			records, r.again = r.again, nil
		} else if r.ready = r.ready[n:]; len(r.ready) == 0 {
			r.ready = nil
		}
		writes := make([]client.Write, len(records))
		for i := range records {
			writes[i] = r.writeOf(&records[i])
		}
		err := r.writer.Submit(ctx, writes, func(i int, result client.Result) { r.inbox.addEnding(ending{Record: &records[i], Result: result}) })
		if err == nil {
			return
		}
		if r.isPatient() && !errors.Is(err, client.ErrReadOnly) && !errors.Is(err, client.ErrBadProof) && !errors.Is(err, client.ErrWrongRegistry) && wait.For(ctx, rereadPause) {
			// No node has given a root for the request ids yet.
			r.events.Waits(err)
			r.ready = append(records, r.ready...)
			r.inbox.signal()
			return
		}
		r.stop(err)
		for i := range records {
			r.end(ctx, ending{Record: &records[i], Result: client.Result{Outcome: client.Refused, Reason: client.Canceled}, unsent: true})
		}
	}
}

func (r *run) end(ctx context.Context, e ending) {
	if r.resend(ctx, e) {
		return
	}
	if e.Outcome == client.Refused && r.repeats[string(e.Key)].inDoubt() {
		e.Outcome = client.Unknown // The refusal covers only the last id, or nothing.
	}
	delete(r.repeats, string(e.Key))
	next := r.busy[string(e.Key)]
	switch {
	case e.Outcome == client.Sealed:
		r.hopedAt = time.Now()
		r.lately.add(1)
		r.summary.Sealed++
		r.steps.finish(e.Line)
		r.summary.Epoch = max(r.summary.Epoch, e.Epoch)
	case e.Outcome != client.Unknown && next != nil:
		r.summary.Replaced++
		r.steps.finish(e.Line)
	case e.Outcome == client.Superseded && !e.compared:
		r.compare(ctx, e)
		return
	case e.Outcome == client.Superseded:
		r.unsealed(e, &r.summary.Superseded)
		r.steps.finish(e.Line) // The copy had it, and then somebody else's write.
	case e.Outcome == client.Refused:
		r.unsealed(e, &r.summary.Refused)
	default:
		r.unsealed(e, &r.summary.Unknown)
	}
	r.unfinishedBytes -= e.weight()
	if next == nil {
		delete(r.busy, string(e.Key))
	} else {
		r.busy[string(e.Key)] = nil
		r.ready = append(r.ready, *next)
	}
}

func (r *run) unsealed(e ending, count *int) {
	*count++
	r.events.Unsealed(*e.Record, e.Result)
	// A feed may never end, and its copy would go on looking alive.
	if r.feed != nil && e.Outcome != client.Superseded && !r.atEnd {
		r.stop(fmt.Errorf("the copy lacks the change in line %d", e.Line))
	}
}
