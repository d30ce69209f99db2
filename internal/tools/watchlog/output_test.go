package watchlog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/codec"
)

// A piped is one run of a watch that prints into a pipe.
type piped struct {
	*testing.T
	*Output
	reader *os.File
	offer  Offer
}

func startPiped(t *testing.T, path string) *piped {
	l, err := Open(path)
	check(t, err)
	reader, writer, err := os.Pipe()
	check(t, err)
	p := &piped{T: t, reader: reader}
	p.Output, err = l.OpenOutput(writer, true)
	check(t, err)
	t.Cleanup(func() { p.kill(); reader.Close(); writer.Close() })
	repeats := len(l.Unprinted()) > 0
	if l.State() == nil {
		check(t, l.Begin(stateAt(1), false, false))
	}
	check(t, p.Start(Run{Repeats: repeats}, func(offer *Offer) error {
		p.offer = *offer
		_, err := fmt.Fprintln(p, "start")
		return err
	}))
	return p
}

func (p *piped) kill() { p.Close(); p.log.Close() }

// step takes a step with one change, and prints a line for each that is due.
func (p *piped) step(valueBytes int) {
	step(p.T, p.log, put(fmt.Sprint("k", p.log.State().Signed.Epoch+1), valueBytes))
	check(p.T, p.Print(math.MaxUint64, func(*Step, []client.Change) error { return nil }, func(s *Step) error {
		_, err := fmt.Fprintln(p, s.To.Epoch)
		return err
	}))
}

func (p *piped) read(bytes int) {
	_, err := p.reader.Read(make([]byte, bytes))
	check(p.T, err)
}

func (p *piped) register() (*Confirmer, *Registration) {
	c := &Confirmer{Copy: new(fakeCopy), Waits: func() {}}
	p.Cleanup(c.Close)
	r, err := c.Register(p.Context(), p.offer)
	check(p.T, err)
	return c, r
}

func TestAPipeRepeatsWhatItsReaderMayHaveLost(t *testing.T) {
	for name, c := range map[string]struct {
		reader func(p *piped)
		want   string
	}{
		"it reads nothing":              {func(*piped) {}, "k2 2 k3 3 k4 4"},
		"it reads only the start":       {func(p *piped) { p.read(len("start\n")) }, "k2 2 k3 3 k4 4"},
		"it dies before it registers":   {func(p *piped) { p.read(100); p.reader.Close() }, "k2 2 k3 3 k4 4"},
		"it confirms nothing":           {func(p *piped) { p.read(100); p.register() }, "k2 2 k3 3 k4 4"},
		"it reads, and never registers": {func(p *piped) { p.read(100) }, ""},
		"it confirms a step": {func(p *piped) {
			_, r := p.register()
			check(p.T, r.Confirm(2))
		}, "k3 3 k4 4"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(t.TempDir(), "state")
			p := startPiped(t, path)
			p.step(1)
			p.step(1)
			c.reader(p)
			step(t, p.log, put("k4", 1))
			_ = p.Print(math.MaxUint64, func(*Step, []client.Change) error { return nil }, func(*Step) error { return nil })
			p.kill()
			wantPrinted(t, startPiped(t, path).log, math.MaxUint64, c.want)
		})
	}
}

func TestAConfirmationCountsOnlyForItsOwnRun(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	first := startPiped(t, path)
	old, r := first.register()
	first.step(1)
	first.step(1)
	first.kill()
	check(t, r.Confirm(2)) // The next run finds it.

	second := startPiped(t, path)
	check(t, r.Confirm(3))
	ctx, cancel := context.WithCancel(t.Context())
	if _, err := (&Confirmer{Copy: new(fakeCopy), Waits: cancel}).Register(ctx, second.offer); !errors.Is(err, context.Canceled) {
		t.Errorf("beside the last run's reader: got %v, want a wait", err)
	}
	old.Close()
	if _, r := second.register(); !r.Inherits {
		t.Errorf("got %+v, want a run that inherits writes", r)
	}
	second.kill()
	wantPrinted(t, startPiped(t, path).log, math.MaxUint64, "k3 3")
}

func TestAReaderStopsAtARunThatBeginsAfterChangesWhichItLacks(t *testing.T) {
	for name, c := range map[string]struct {
		remote, forgets bool
		finished        uint64
		want            *GapError
	}{
		"remote, and killed":           {remote: true, finished: 2, want: &GapError{Changed: 3, End: 3}},
		"remote, and ended well":       {remote: true, finished: 3},
		"remote, without its bookmark": {remote: true, forgets: true, finished: 3, want: &GapError{Changed: 3}},
		"late, and killed":             {finished: 2, want: &GapError{Changed: 3, End: 3}},
		"late, and ended well":         {finished: 3},
		"late, without its bookmark":   {forgets: true, finished: 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path, folder := filepath.Join(t.TempDir(), "state"), t.TempDir()
			register := func(p *piped) (*Confirmer, *Registration, error) {
				if c.remote {
					p.offer.File += "-elsewhere"
				}
				confirmer := &Confirmer{Copy: new(fakeCopy), Folder: folder}
				r, err := confirmer.Register(t.Context(), p.offer)
				return confirmer, r, err
			}
			p := startPiped(t, path)
			p.step(1)
			p.read(100)
			p.step(1)
			step(t, p.log) // A step without changes is no loss.
			check(t, p.Print(math.MaxUint64, func(*Step, []client.Change) error { return nil }, func(*Step) error { return nil }))
			confirmer, r, err := register(p)
			check(t, err)
			check(t, r.Confirm(c.finished))
			if confirmer.Close(); c.forgets {
				check(t, os.RemoveAll(folder))
			}
			for range 2 { // A second try is no way past the gap.
				p.kill()
				p = startPiped(t, path)
				confirmer, _, err = register(p)
				confirmer.Close()
				if got, _ := errors.AsType[*GapError](err); !reflect.DeepEqual(got, c.want) || got == nil && err != nil {
					t.Fatalf("got %v, want %v", err, c.want)
				}
			}
		})
	}
}

func TestRemoteReadersOfOneFeedTakeTurnsForEachCopy(t *testing.T) {
	folder, offer := t.TempDir(), Offer{Run: "1", Feed: "a"}
	holder, other := &Confirmer{Copy: new(fakeCopy), Folder: folder}, &Confirmer{Copy: new(fakeCopy), Folder: folder, Target: "other"}
	for _, c := range []*Confirmer{holder, other} {
		_, err := c.Register(t.Context(), offer)
		check(t, err)
		defer c.Close()
	}
	waiter := &Confirmer{Copy: new(fakeCopy), Folder: folder, Waits: func() {
		holder.Close()
		later := &Confirmer{Copy: new(fakeCopy), Folder: folder}
		defer later.Close()
		_, err := later.Register(t.Context(), Offer{Run: "3", Feed: "a"})
		check(t, err)
	}}
	if _, err := waiter.Register(t.Context(), Offer{Run: "2", Feed: "a"}); !errors.Is(err, errOvertaken) {
		t.Errorf("got %v, want it stopped", err)
	}
}

func TestAnOfferLeadsToNoOtherFile(t *testing.T) {
	dir := t.TempDir()
	p, other := startPiped(t, filepath.Join(dir, "state")), filepath.Join(dir, "other")
	check(t, os.WriteFile(other, []byte("mine"), 0o600))
	p.register()
	for _, offer := range []Offer{{}, {File: other}, {File: other, Run: p.offer.Run}, {File: dir}, {File: other + "2"}, {File: p.offer.File, Run: "x"}, p.offer} {
		r, err := (&Confirmer{Copy: new(fakeCopy)}).Register(t.Context(), offer)
		check(t, err)
		if check(t, r.Confirm(2)); !errors.Is(r.Unreachable, ErrUnreachable) {
			t.Errorf("%+v: got %v, want it refused", offer, r.Unreachable)
		}
	}
	if got := string(contents(t, other)); got != "mine" {
		t.Errorf("the file now has %q", got)
	}
}

func TestALogStaysSmallBehindAReaderThatIsAlwaysLate(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	p := startPiped(t, path)
	_, r := p.register()
	for range 60 {
		p.step(100 << 10)
		check(t, r.Confirm(p.log.State().Signed.Epoch-2))
		if size := len(contents(t, path)); size > 2*slackBytes {
			t.Fatalf("the file has %d bytes", size)
		}
	}
	p.kill()
	wantPrinted(t, startPiped(t, path).log, math.MaxUint64, "k60 60 k61 61")
}

// If the one that waited went on without the lock, its old values could land over those of the later run.
func TestAReaderThatALaterRunOvertakesStopsUnlessItHasTheLock(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	first := startPiped(t, path)
	holder, _ := first.register()
	first.kill()
	second := startPiped(t, path)
	waiter := &Confirmer{Copy: new(fakeCopy), Waits: func() {
		second.kill()
		startPiped(t, path)
	}}
	if _, err := waiter.Register(t.Context(), second.offer); err == nil || errors.Is(err, ErrUnreachable) {
		t.Errorf("the reader that waits: got %v, want it stopped", err)
	}
	if _, err := holder.Register(t.Context(), second.offer); err != nil {
		t.Errorf("the reader of all the runs: %v", err)
	}
}

// Behind tee, whichever import comes first confirms the steps, and in the next run that may be the other one.
func TestAReaderDoesNotGoByAnothersConfirmations(t *testing.T) {
	path, folder := filepath.Join(t.TempDir(), "state"), t.TempDir()
	p := startPiped(t, path)
	p.step(1)
	for _, target := range []string{"quick", "killed"} {
		c := &Confirmer{Copy: new(fakeCopy), Folder: folder, Target: target}
		r, err := c.Register(t.Context(), p.offer)
		if check(t, err); target == "quick" {
			check(t, r.Confirm(2))
		}
		c.Close()
	}
	p.kill()
	c := &Confirmer{Copy: new(fakeCopy), Folder: folder, Target: "killed"}
	defer c.Close()
	if _, err := c.Register(t.Context(), startPiped(t, path).offer); !errors.As(err, new(*GapError)) {
		t.Errorf("got %v, want a gap", err)
	}
}

// A remote reader loses a step, and the state is then moved, or put back, without the file beside it.
func TestAReaderStopsAtAGapInAStateThatHasLostItsConfirmations(t *testing.T) {
	path, folder := filepath.Join(t.TempDir(), "state"), t.TempDir()
	register := func(p *piped) error {
		c := &Confirmer{Copy: new(fakeCopy), Folder: folder}
		defer c.Close()
		p.offer.File += "-elsewhere"
		_, err := c.Register(t.Context(), p.offer)
		return err
	}
	p := startPiped(t, path)
	check(t, register(p))
	p.step(1)
	p.read(100)
	p.step(1)
	p.kill()
	check(t, os.Remove(path+".confirmed"))
	if err := register(startPiped(t, path)); !reflect.DeepEqual(gapIn(err), &GapError{Changed: 3, End: 2}) {
		t.Errorf("got %v, want a gap up to epoch 3", err)
	}
}

func TestAFeedOutlastsARewriteOfItsLog(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	p := startPiped(t, path)
	_, r := p.register()
	check(t, r.Confirm(2))
	p.step(2 * slackBytes)
	want := feed{name: p.offer.Feed, changedEnd: 3, beginEnd: 2, mark: string(codec.Append(nil, &r.feed.mark))}
	if got := afterCrash(t, p.log).feed; got != want || p.log.recorded > slackBytes {
		t.Errorf("after it has shrunk to %d bytes: got %+v, want %+v", p.log.recorded, got, want)
	}
	check(t, p.Settle())
	if got := afterCrash(t, p.log).feed; got != want {
		t.Errorf("after it has settled: got %+v, want %+v", got, want)
	}
}

func TestAStateThatIsMovedBesideAnothersConfirmationsRepeatsItsSteps(t *testing.T) {
	path, other := filepath.Join(t.TempDir(), "state"), filepath.Join(t.TempDir(), "state")
	p, q := startPiped(t, path), startPiped(t, other)
	p.step(1)
	_, r := q.register()
	check(t, r.Confirm(2))
	p.kill()
	q.kill()
	check(t, os.Rename(path, other))
	wantPrinted(t, startPiped(t, other).log, math.MaxUint64, "k2 2")
}

func TestAnOldFileTakesTheBookmarkBackBeforeItsFirstWrite(t *testing.T) {
	folder := t.TempDir()
	// File n has the step from epoch n to the next.
	load := func(n uint64, killed bool) error {
		c := &Confirmer{Folder: folder, Target: "copy", Copy: new(fakeCopy)}
		defer c.Close()
		r, err := c.Register(t.Context(), Offer{Run: fmt.Sprint(n), Source: "source", Feed: "source", OfFiles: true, Resumes: true, AtEnd: n + 1, BeginEnd: n + 1})
		if err != nil {
			return err
		} else if err = r.Admit(n+1, true); err != nil || killed {
			return err
		}
		return r.Confirm(n + 1)
	}
	check(t, errors.Join(load(1, false), load(2, false), load(1, true)))
	if err := load(3, false); !errors.As(err, new(*GapError)) {
		t.Errorf("the file after a killed import of an old one: got %v, want a gap", err)
	}
	check(t, errors.Join(load(1, false), load(2, false), load(3, false)))
}
