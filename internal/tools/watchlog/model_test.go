package watchlog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
)

// A registry is a model of one: its records in each epoch that was not lost.
type registry struct {
	epochs  []uint64 // ascending
	records map[uint64]map[string]string
}

func newRegistry() registry {
	return registry{[]uint64{1}, map[uint64]map[string]string{1: {}}}
}

func (r *registry) latest() uint64 { return r.epochs[len(r.epochs)-1] }

// seal makes an epoch in which a key has a value, or with an empty one has none.
func (r *registry) seal(key, value string) uint64 {
	records := maps.Clone(r.records[r.latest()])
	if records[key] = value; value == "" {
		delete(records, key)
	}
	r.epochs = append(r.epochs, r.latest()+1)
	r.records[r.latest()] = records
	return r.latest()
}

// recover loses some of the last epochs, and goes on in a new root log.
func (r *registry) recover(lost int) {
	start := verify.LogStart(r.latest()) + verify.LogEpochs
	r.epochs = r.epochs[:max(1, len(r.epochs)-lost)]
	r.records[start] = r.records[r.latest()]
	r.epochs = append(r.epochs, start)
}

// A fakeCopy is a Copy. Its zero value has lost nothing.
type fakeCopy struct {
	registry
	written []uint64 // by the present process
}

func (c *fakeCopy) Latest(context.Context, uint64) (uint64, error) {
	if c.epochs == nil {
		return 0, nil
	}
	return c.latest(), nil
}

func (c *fakeCopy) IsLost(epoch uint64) bool { return epoch > 0 && !slices.Contains(c.epochs, epoch) }

func (c *fakeCopy) FirstKey(_ context.Context, _ verify.Span, epoch uint64) ([]byte, error) {
	for key := range c.records[epoch] {
		return []byte(key), nil
	}
	return nil, nil
}

func (c *fakeCopy) Written() (uint64, bool) {
	return slices.Max(append(c.written, 0)), slices.ContainsFunc(c.written, c.IsLost)
}

func gapIn(err error) *GapError {
	gap, _ := errors.AsType[*GapError](err)
	return gap
}

var (
	errKilled = errors.New("the run was killed")
	errGone   = errors.New("--since can no longer be proven")
)

// A world has an operator who keeps a copy, and does as each run that stops says.
type world struct {
	*testing.T
	*rand.Rand
	way    string // into, pipe or remote
	dir    string
	source registry
	oldest uint64 // the source's epochs before it are purged
	copy   fakeCopy

	states   int    // the present one is the last
	since    uint64 // of that state, or zero for --initial
	snapshot []byte // of that state, as it once was
	log      []string
}

func (w *world) note(format string, args ...any) { w.log = append(w.log, fmt.Sprintf(format, args...)) }

func (w *world) statePath() string { return filepath.Join(w.dir, fmt.Sprint("state", w.states)) }

func (w *world) provable(epoch uint64) bool {
	return epoch >= w.oldest && slices.Contains(w.source.epochs, epoch)
}

// addChanges adds the net difference between two epochs of the source to the log.
func (w *world) addChanges(l *Log, from, to map[string]string) {
	for _, key := range []string{"a", "b", "c", "d"} {
		if from[key] != to[key] {
			check(w, l.Add([]client.Change{{Record: verify.Record{Key: []byte(key), Value: []byte(to[key])}, Deleted: to[key] == ""}}))
		}
	}
}

// A manner says how one run goes.
type manner struct {
	catchUp bool
	// The reader is killed after so many writes. A watch that it cannot reach goes on.
	writes int
	// unread says that the pipe leads to no import at all, and recovers that the copy is restored after a step.
	unread, recovers bool
}

// run makes one run of the watch and its reader, up to the source's latest epoch.
func (w *world) run(m manner) error {
	l, err := Open(w.statePath())
	check(w, err)
	defer l.Close()
	reader, writer, err := os.Pipe()
	check(w, err)
	defer reader.Close()
	defer writer.Close()
	into := w.way == "into" && !m.unread
	o, err := l.OpenOutput(writer, !into)
	check(w, err)
	defer o.Close()
	run := Run{Source: "source", Spans: []verify.Span{{}}, CatchUp: m.catchUp, Repeats: slices.ContainsFunc(l.Unprinted(), func(s Step) bool { return s.Changes > 0 })}
	if l.State() == nil && w.since == 0 {
		w.addChanges(l, nil, w.source.records[w.source.latest()])
		check(w, l.Begin(stateAt(w.source.latest()), true, false))
	} else if l.State() == nil && !w.provable(w.since) {
		return errGone
	} else if l.State() == nil {
		check(w, l.Begin(stateAt(w.since), false, false))
	}

	c := &Confirmer{Folder: filepath.Join(w.dir, "bookmarks"), Target: "copy", Copy: &w.copy}
	defer c.Close()
	var r *Registration
	var stop error // of the reader
	if w.copy.written = nil; into {
		if r, err = o.RegisterCopy(w.Context(), c, run); err != nil {
			return err
		}
	}
	check(w, o.Start(run, func(offer *Offer) error {
		if o.plain = w.way == "remote" || m.unread; m.unread {
			stop = errKilled
		} else if !into {
			if o.plain {
				offer.File += "-elsewhere"
			}
			r, stop = c.Register(w.Context(), *offer)
		}
		return nil
	}))
	apply := func(_ *Step, changes []client.Change) error {
		for _, change := range changes {
			if m.writes--; stop == nil && m.writes < 0 {
				stop = errKilled
			} else if stop == nil {
				w.copy.written = append(w.copy.written, w.copy.seal(string(change.Key), string(change.Value)))
			}
		}
		return nil
	}
	for {
		if into {
			if stop = o.AdmitSteps(math.MaxUint64); stop == nil {
				check(w, errors.Join(l.Save(), l.Peek(math.MaxUint64, apply)))
			}
			if stop != nil {
				return stop
			}
		}
		admitted := false
		admit := func(s *Step) {
			if !into && !admitted && stop == nil {
				admitted, stop = true, r.Admit(s.To.Epoch, s.Changes > 0)
			}
		}
		err := o.Print(math.MaxUint64, func(s *Step, changes []client.Change) error {
			if admit(s); into {
				return nil
			}
			return apply(s, changes)
		}, func(s *Step) error {
			if admit(s); !into && stop == nil {
				stop = r.Confirm(s.To.Epoch)
			}
			admitted = false
			return nil
		})
		if err != nil {
			return err
		}
		if m.recovers && w.IntN(3) == 0 {
			w.copy.recover(w.IntN(4))
			m.recovers = false
		}
		at := l.State().Signed.Epoch
		if at == w.source.latest() || stop != nil && w.IntN(3) == 0 {
			break
		}
		next := w.source.latest()
		if !m.catchUp || into && r.Owed() > at {
			next = w.source.epochs[slices.IndexFunc(w.source.epochs, func(epoch uint64) bool { return epoch > at && epoch >= w.oldest })]
		}
		w.addChanges(l, w.source.records[at], w.source.records[next])
		check(w, l.Advance(stateAt(next), false))
	}
	if stop != nil {
		return stop
	} else if err := c.CheckLoss(); err != nil {
		return err
	}
	check(w, o.Settle())
	if got, want := w.copy.records[w.copy.latest()], w.source.records[w.source.latest()]; !maps.Equal(got, want) {
		w.Fatalf("the run has ended well, and the copy has %v, want %v, after\n%q", got, want, w.log)
	}
	return nil
}

// mend does as the error of a run says, and names the way.
func (w *world) mend(err error) string {
	switch gap := gapIn(err); {
	case err == nil, errors.Is(err, errKilled):
		return ""
	case errors.Is(err, ErrCopyLost), errors.As(err, new(*WalkError)):
		return "again"
	case gap != nil && gap.End > 0:
		w.states, w.since, w.snapshot = w.states+1, gap.End-1, nil
		return fmt.Sprint("since, lost: ", gap.Lost)
	case gap == nil && !errors.Is(err, errGone) && !errors.Is(err, ErrPassedOver) && !errors.As(err, new(*NotEmptyError)):
		w.Fatal(err)
	}
	for key := range w.copy.records[w.copy.latest()] {
		w.copy.seal(key, "")
	}
	w.states, w.since, w.snapshot = w.states+1, 0, nil
	return "anew"
}

// disturb changes the source, and may do worse.
func (w *world) disturb(settled bool) {
	for range 1 + w.IntN(5) {
		w.source.seal(string("abcd"[w.IntN(4)]), []string{"", "1", "2"}[w.IntN(3)])
	}
	fault := w.IntN(20)
	switch w.note("fault %d at epoch %d", fault, w.source.latest()); {
	case fault == 0:
		w.oldest = w.source.epochs[max(0, len(w.source.epochs)-1-w.IntN(6))]
	case fault == 1:
		w.source.recover(w.IntN(8))
	case fault <= 3:
		w.copy.recover(w.IntN(6))
	case fault <= 6:
		w.snapshot, _ = os.ReadFile(w.statePath()) // There may be none yet.
	case fault <= 9 && w.snapshot != nil:
		check(w, os.WriteFile(w.statePath(), w.snapshot, 0o600))
	case fault == 10 && settled: // Only the bookmark can show that a state was put back.
		check(w, os.RemoveAll(filepath.Join(w.dir, "bookmarks")))
		w.snapshot = nil
	}
}

func TestACopyIsExactOrSaysHowToMendIt(t *testing.T) {
	var mu sync.Mutex
	mended := map[string]int{}
	t.Run("seeds", func(t *testing.T) {
		for seed := range uint64(90) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				w := &world{T: t, Rand: rand.New(rand.NewPCG(seed, 9)), dir: t.TempDir(), source: newRegistry(), copy: fakeCopy{registry: newRegistry()}}
				w.way = []string{"into", "pipe", "remote"}[seed%3]
				var err error
				for range 30 {
					w.disturb(err == nil)
					m := manner{catchUp: w.IntN(2) == 0, writes: []int{w.IntN(4), math.MaxInt}[w.IntN(2)], unread: w.IntN(15) == 0, recovers: w.IntN(10) == 0}
					err = w.run(m)
					w.note("%+v: %v", m, err)
					// The operator may be slow to mend it, or may not read all of the advice.
					for way, tries := w.mend(err), 0; way != "" && w.IntN(4) > 0; tries++ {
						if err = w.run(manner{writes: math.MaxInt}); tries > 2 {
							t.Fatalf("the advice does not work: %v, after\n%q", err, w.log)
						} else if w.note("%s: %v", way, err); err == nil {
							mu.Lock()
							mended[way]++
							mu.Unlock()
						}
						way = w.mend(err)
					}
				}
			})
		}
	})
	if t.Log(mended); len(mended) < 4 {
		t.Error("some way to mend a copy has never worked")
	}
}

func TestAMarkStaysSmallAndKnowsItsPastMoreCloselyTheNewerThatIs(t *testing.T) {
	const steps = 100_000
	m := mark{run: string(make([]byte, maxRunBytes))}
	for epoch := uint64(1); epoch <= steps; epoch++ {
		m.moveTo(5*verify.LogEpochs+epoch, 5*verify.LogEpochs+epoch)
	}
	f := confirmations{}
	f.File, _ = os.Create(filepath.Join(t.TempDir(), "bookmark"))
	defer f.Close()
	check(t, f.write(&m, 0))
	m = f.readBookmark()
	for lost := uint64(1); lost < steps/4; lost *= 3 {
		base := 5*verify.LogEpochs + steps - lost
		kept := m
		if isLost := kept.dropLost(func(epoch uint64) bool { return epoch > base }); !isLost || kept.end > base || base-kept.end > 3*lost {
			t.Errorf("after the loss of %d steps, it goes back by %d more (%v)", lost, base-kept.end, isLost)
		}
	}
}

func FuzzParseMark(f *testing.F) {
	f.Add([]byte("\x01r\x05"))
	f.Fuzz(func(t *testing.T, data []byte) {
		m := parseMark(data)
		if m.moveTo(m.end, 1); len(m.seals) > maxSeals {
			t.Errorf("it has %d seals", len(m.seals))
		}
	})
}
