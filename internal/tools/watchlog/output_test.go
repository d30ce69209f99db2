package watchlog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardroot/shardroot/client"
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
	check(t, p.Start(repeats, func(offer *Offer) error {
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
	c := &Confirmer{Waits: func() {}}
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
	if _, err := (&Confirmer{Waits: cancel}).Register(ctx, second.offer); !errors.Is(err, context.Canceled) {
		t.Errorf("beside the last run's reader: got %v, want a wait", err)
	}
	old.Close()
	if _, r := second.register(); !r.Inherits || r.Missed {
		t.Errorf("got %+v, want a run that inherits writes and has missed nothing", r)
	}
	second.kill()
	wantPrinted(t, startPiped(t, path).log, math.MaxUint64, "k3 3")
}

func TestAReaderIsToldOfChangesThatPassedWithoutIt(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	p := startPiped(t, path)
	p.step(1)
	p.read(100)
	p.step(1)
	for _, want := range []bool{true, false} {
		p.kill()
		p = startPiped(t, path)
		c, r := p.register()
		if c.Close(); r.Missed != want {
			t.Errorf("got Missed %v, want %v", r.Missed, want)
		}
	}
}

func TestAnOfferLeadsToNoOtherFile(t *testing.T) {
	dir := t.TempDir()
	p, other := startPiped(t, filepath.Join(dir, "state")), filepath.Join(dir, "other")
	check(t, os.WriteFile(other, []byte("mine"), 0o600))
	p.register()
	for _, offer := range []Offer{{}, {File: other}, {File: other, Run: p.offer.Run}, {File: dir}, {File: other + "2"}, {File: p.offer.File, Run: "x"}, p.offer} {
		if _, err := new(Confirmer).Register(t.Context(), offer); !errors.Is(err, ErrUnreachable) {
			t.Errorf("%+v: got %v, want it refused", offer, err)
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
	waiter := &Confirmer{Waits: func() {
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
