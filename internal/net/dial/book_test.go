package dial_test

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/net/dial"
)

func (w *world) host() string { return w.address[:len(w.address)-len(w.port)] }

// change gives the name other addresses, or none, once its last answer has lapsed.
func (w *world) change(since time.Time, ips ...string) {
	time.Sleep(time.Since(since) + timeout/10)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ips = ips
}

// newWorldThatWasDialled returns one whose name had the sound address, and now has others or none.
func newWorldThatWasDialled(t *testing.T, ips ...string) *world {
	w := newWorld(t, sound)
	began := time.Now()
	w.wantDial(t, time.Minute, nil)
	w.change(began, ips...)
	return w
}

func TestTheLastAnswerStandsInForALookupThatFails(t *testing.T) {
	newWorldThatWasDialled(t).wantDial(t, time.Minute, nil)
}

func TestTheLastAnswerStandsInForALookupThatHangs(t *testing.T) {
	w := newWorldThatWasDialled(t, refusing)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.wantDial(t, time.Minute, nil)
}

func TestAConnectionEndsOnceItsNameLeadsElsewhere(t *testing.T) {
	w := newWorldThatWasDialled(t)
	conn, err := w.DialContext(t.Context(), "tcp", w.address)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	w.change(time.Now(), refusing)
	_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("read: %v, want the connection closed", err)
	}
}

func TestALateAnswerIsDialledIfTheLastOneFails(t *testing.T) {
	w := newWorld(t, sound)
	dial.Recall(map[string][]string{w.host(): {refusing}})
	w.mu.Lock()
	time.AfterFunc(2*timeout, w.mu.Unlock)
	w.wantDial(t, time.Minute, nil)
}

func TestAGuardIsAskedAboutTheLastAnswer(t *testing.T) {
	w, asked := newWorldThatWasDialled(t), make(chan netip.Addr, 1)
	guard := dial.Guard(func(_ context.Context, ip netip.Addr) error {
		asked <- ip
		return errors.New("it is private")
	})
	if _, err := dial.Through(t.Context(), w.Resolver, guard.Before(w.DialContext), "tcp", w.address); err == nil || len(asked) == 0 {
		t.Errorf("dial: %v after %d questions, want the guard's refusal", err, len(asked))
	}
}

func TestAScoutLearnsANameThatWasNeverDialled(t *testing.T) {
	w := newWorld(t) // As a pod's does, the name comes late.
	(&dial.Scout{Resolver: w.Resolver}).Expect(t.Context(), w.host())
	time.Sleep(3 * timeout)
	w.change(time.Now(), sound)
	began := time.Now()
	for len(dial.LastAnswer(w.host())) == 0 && time.Since(began) < time.Minute {
		time.Sleep(timeout / 10)
	}
	w.change(began)
	w.wantDial(t, time.Minute, nil)
}

func TestTheInformantIsAskedAboutANameWithoutAnAnswerThatWorks(t *testing.T) {
	var told sync.Map
	dial.SetInformant(func(host string) []string {
		if _, ok := told.Load(host); ok {
			return []string{"another.test", sound}
		}
		return nil
	})
	t.Run("none", func(t *testing.T) {
		w := newWorld(t)
		told.Store(w.host(), true)
		w.wantDial(t, time.Minute, nil)
		if got := dial.LastAnswer(w.host()); len(got) != 1 {
			t.Errorf("the last answer is %q, want only the address", got)
		}
	})
	t.Run("one that fails", func(t *testing.T) {
		w := newWorld(t)
		told.Store(w.host(), true)
		dial.Recall(map[string][]string{w.host(): {refusing}})
		for began := time.Now(); dial.LastAnswer(w.host())[0] != sound && time.Since(began) < time.Minute; time.Sleep(timeout / 10) {
			if conn, err := w.DialContext(t.Context(), "tcp", w.address); err == nil {
				conn.Close()
			}
		}
		w.wantDial(t, time.Minute, nil)
	})
}
