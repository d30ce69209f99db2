package importer

import (
	"context"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/client"
)

// The registry seals one record a second, so most are refused under several ids.
func TestABacklogThatOutlastsItsIDsIsSealed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = 300
		line := 0
		source := sourceFunc(func() (Record, error) {
			if line++; line > lines {
				return Record{}, io.EOF
			}
			return Record{Line: line, Key: fmt.Append(nil, line)}, nil
		})
		var sealedAt time.Time
		r := &registry{decide: func(w client.Write) client.Result {
			if w.RetryOf != (client.RequestID{}) || w.ResendOf != (client.RequestID{}) {
				t.Errorf("a record that was proven refused has kept its id: %+v", w)
			}
			if time.Since(sealedAt) < time.Second {
				return client.Result{Outcome: client.Refused, Reason: client.RateLimited, ID: client.RequestID{Epoch: 1}}
			}
			sealedAt = time.Now()
			return sealed
		}}
		if s, _, err := r.load(t.Context(), source); err != nil || s.Sealed != lines {
			t.Errorf("got %+v, %v; want %d lines sealed", s, err, lines)
		}
	})
}

func TestAnImportOutlastsAShortStopOfTheSealers(t *testing.T) {
	for stop, wantSealed := range map[time.Duration]int{maxStall * 3 / 4: 1, time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			start, read := time.Now(), false
			source := sourceFunc(func() (Record, error) {
				if read {
					return Record{}, io.EOF
				}
				read = true
				return Record{Line: 1, Key: []byte("k")}, nil
			})
			r := &registry{decide: func(client.Write) client.Result {
				if time.Since(start) < stop {
					return client.Result{Outcome: client.Refused, Reason: client.NoRoot}
				}
				return sealed
			}}
			if s, _, err := r.load(t.Context(), source); err != nil || s.Sealed != wantSealed || s.Refused != 1-wantSealed {
				t.Errorf("with a stop of %v: got %+v, %v; want %d sealed", stop, s, err, wantSealed)
			}
		})
	}
}

func TestARateLimitedImportSendsNoMoreThanItsIDsOutlast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines, rate = 5000, 10
		line := 0
		source := sourceFunc(func() (Record, error) {
			if line++; line > lines {
				return Record{}, io.EOF
			}
			return Record{Line: line, Key: fmt.Append(nil, line), Value: []byte{0}}, nil
		})
		var second time.Time
		left := 0
		r := &registry{rate: rate, decide: func(client.Write) client.Result {
			if time.Since(second) >= time.Second {
				second, left = time.Now(), rate
			}
			if left--; left < 0 {
				return client.Result{Outcome: client.Refused, Reason: client.RateLimited}
			}
			return sealed
		}}
		if s, _, err := r.load(t.Context(), source); err != nil || s.Sealed != lines || r.mostSeen > 30*rate {
			t.Errorf("got %+v, %v, with up to %d under way; want %d lines sealed, and half a minute's worth under way", s, err, r.mostSeen, lines)
		}
	})
}

// A silentWriter notes the keys that it is sent, and decides nothing.
type silentWriter struct {
	Writer
	keys []string
}

func (*silentWriter) WriteRate() int { return 1 }

func (w *silentWriter) Submit(_ context.Context, writes []client.Write, _ func(int, client.Result)) error {
	for i := range writes {
		w.keys = append(w.keys, string(writes[i].Key))
	}
	return nil
}

func TestARefusedRecordDoesNotWaitBehindTheRestOfTheFile(t *testing.T) {
	w := new(silentWriter)
	r := &run{writer: w, busy: map[string]*Record{}, repeats: map[string]*repeat{}, hopedAt: time.Now()}
	for line := range 100 {
		r.admit(Record{Key: fmt.Append(nil, line)})
	}
	r.send(t.Context())
	w.keys = nil
	r.end(t.Context(), ending{Record: &Record{Key: []byte("7")}, Result: client.Result{Outcome: client.Refused, Reason: client.RateLimited}})
	if r.send(t.Context()); len(w.keys) != 1 || w.keys[0] != "7" {
		t.Errorf("%q were sent next, want just the refused one", w.keys)
	}
}
