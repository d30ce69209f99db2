package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/client"
)

// A registry decides each write after a random delay, so writes overtake each other.
type registry struct {
	decide func(client.Write) client.Result
	rate   int
	// refusal, unless nil, fails each Submit.
	refusal error
	// valueAt gives the only key's value in an epoch, or "" for none. An epoch passes every 2 s from start.
	valueAt func(epoch uint64) (string, error)
	start   time.Time

	mu                 sync.Mutex
	records            map[string]string
	underWay, mostSeen int // in bytes
}

func (r *registry) Submit(_ context.Context, writes []client.Write, done func(int, client.Result)) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.refusal != nil {
		return r.refusal
	}
	for i, w := range writes {
		r.underWay += len(w.Value)
		r.mostSeen = max(r.mostSeen, r.underWay)
		time.AfterFunc(time.Second+rand.N(time.Second), func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.underWay -= len(w.Value)
			result := r.decide(w)
			if result.Outcome == client.Sealed {
				r.records[string(w.Key)] = string(w.Value[:min(len(w.Value), 16)])
			}
			done(i, result)
		})
	}
	return nil
}

func (r *registry) WriteRate() int { return r.rate }

func (r *registry) StartGet(_ context.Context, key []byte, done func(*client.Answer, error), _ ...client.ReadOption) {
	time.AfterFunc(time.Second, func() { done(r.prove(string(key))) })
}

func (r *registry) epoch() uint64 { return uint64(time.Since(r.start) / (2 * time.Second)) }

func (r *registry) Get(ctx context.Context, key []byte, _ ...client.ReadOption) (*client.Answer, error) {
	return r.GetAt(ctx, key, r.epoch())
}

func (r *registry) GetAt(_ context.Context, _ []byte, epoch uint64) (*client.Answer, error) {
	answer := new(client.Answer)
	value, err := r.valueAt(epoch)
	answer.Epoch, answer.Present, answer.Value = epoch, value != "", []byte(value)
	return answer, err
}

// prove shows other writers' records, whose keys say what they hold.
func (r *registry) prove(key string) (*client.Answer, error) {
	answer := new(client.Answer)
	if value, ok := strings.CutPrefix(key, "holds "); ok {
		answer.Present, answer.Value = true, []byte(value)
	} else if key == "unproven" {
		return nil, client.ErrBadProof
	}
	return answer, nil
}

var (
	sealed     = client.Result{Outcome: client.Sealed, Epoch: 7, Attempts: 1}
	overloaded = client.Result{Outcome: client.Refused, Reason: client.Overloaded, Attempts: 9}
)

type sourceFunc func() (Record, error)

func (f sourceFunc) Next() (Record, error) { return f() }

func (r *registry) load(ctx context.Context, source Source) (s Summary, named []int, err error) {
	r.records = map[string]string{}
	s, err = Run(ctx, r, source, Events{
		BadLine:  func(bad *LineError) { named = append(named, bad.Line) },
		Unsealed: func(r Record, _ client.Result) { named = append(named, r.Line) },
		Progress: func(Summary) {},
	})
	slices.Sort(named)
	return s, named, err
}

func TestLastLineWinsAcrossRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines = 5000
		want, line := map[string]string{}, 0
		source := sourceFunc(func() (Record, error) {
			if line++; line > lines {
				return Record{}, io.EOF
			}
			time.Sleep(5 * time.Millisecond)
			key, value := fmt.Sprint(rand.N(300)), fmt.Sprint(line)
			want[key] = value
			return Record{Line: line, Key: []byte(key), Value: []byte(value)}, nil
		})
		r := &registry{decide: func(client.Write) client.Result { return []client.Result{sealed, sealed, overloaded}[rand.N(3)] }}
		s, named, err := r.load(t.Context(), source)
		if err != nil || len(named) > 0 || s.Sealed+s.Replaced != lines || s.Epoch != sealed.Epoch {
			t.Errorf("got %+v, %v, %v; want %d lines sealed or replaced", s, named, err, lines)
		}
		if !maps.Equal(r.records, want) {
			t.Errorf("got %v, want %v", r.records, want)
		}
	})
}

func TestARefusedRecordIsSentAgainWhileOthersAreSealed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lines, refusedFor = 300, 4 * time.Minute
		line, start := 0, time.Now()
		source := sourceFunc(func() (Record, error) {
			if line++; line > lines {
				return Record{}, io.EOF
			} else if line == 1 {
				return Record{Line: line, Key: []byte("refused")}, nil
			}
			time.Sleep(time.Second)
			return Record{Line: line, Key: fmt.Append(nil, line)}, nil
		})
		r := &registry{decide: func(w client.Write) client.Result {
			if string(w.Key) != "refused" || time.Since(start) > refusedFor {
				return sealed
			}
			return overloaded
		}}
		if s, _, err := r.load(t.Context(), source); err != nil || s.Sealed != lines {
			t.Errorf("got %+v, %v; want %d lines sealed", s, err, lines)
		}
	})
}

func TestEveryLineThatDidNotSealIsNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, _ := Open(strings.NewReader("key,value\nsealed,\nbad\nrefused,\nunknown,\nsuperseded,\noverloaded,\nx,\"\n"), Options{Format: Auto})
		r := &registry{decide: func(w client.Write) client.Result {
			return map[string]client.Result{
				"sealed": sealed, "overloaded": overloaded,
				"refused": {Outcome: client.Refused, Reason: client.NoQuorum}, "superseded": {Outcome: client.Superseded, Epoch: 9},
			}[string(w.Key)]
		}}
		s, named, err := r.load(t.Context(), source)
		want := Summary{Sealed: 1, BadLines: 1, Refused: 2, Unknown: 1, Superseded: 1, Epoch: 7}
		if s != want || !slices.Equal(named, []int{3, 4, 5, 6, 7}) || err == nil {
			t.Errorf("got %+v, lines %v, %v; want %+v, lines 3 to 7, and the open quote's error", s, named, err, want)
		}
	})
}

func TestBackpressureAndCancellation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		value, line := make([]byte, 1<<20), 0
		endless := sourceFunc(func() (Record, error) {
			line++
			return Record{Line: line, Key: fmt.Append(nil, line), Value: value}, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		r := &registry{decide: func(client.Write) client.Result { return sealed }}
		s, _, err := r.load(ctx, endless)
		if !errors.Is(err, context.DeadlineExceeded) || s.Sealed != len(r.records) || r.underWay != 0 {
			t.Errorf("got %+v, %v, with %d records written and %d bytes under way", s, err, len(r.records), r.underWay)
		}
		if r.mostSeen <= maxUnfinishedBytes/2 || r.mostSeen > maxUnfinishedBytes+2*maxReadAheadBytes {
			t.Errorf("%d bytes were under way, want about %d", r.mostSeen, maxUnfinishedBytes)
		}
	})
}
