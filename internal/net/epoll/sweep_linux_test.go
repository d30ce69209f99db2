package epoll

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"testing"
	"time"
)

func sweptPair(t *testing.T, s *Sweeper) (far net.Conn, near *sweptSocket) {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	var accepted net.Conn
	if far, err = net.Dial("tcp", l.Addr().String()); err == nil {
		accepted, err = l.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	near = s.Wrap(accepted).(*sweptSocket)
	t.Cleanup(func() { _, _ = far.Close(), near.Close() })
	for range patientRun {
		SetPatient(near, true)
	}
	return far, near
}

// crowd returns a Sweeper that sweeps until disperse is called.
func crowd(t *testing.T) (s *Sweeper, disperse func()) {
	s, stop := new(Sweeper), make(chan struct{})
	arrive := func() {
		for range 2 * crowdMessages {
			s.count()
		}
	}
	arrive()
	go func() {
		for {
			select {
			case <-stop:
				return
			case <-time.After(sweepInterval):
				arrive()
			}
		}
	}()
	disperse = sync.OnceFunc(func() { close(stop) })
	t.Cleanup(disperse)
	return s, disperse
}

// startRead returns once a read of c is left to the sweeps.
func startRead(t *testing.T, c *sweptSocket) <-chan error {
	t.Helper()
	result := make(chan error, 1)
	go func() {
		_, err := c.Read(make([]byte, 8))
		result <- err
	}()
	await(t, "the socket to leave Go's poller", func() bool { bare, _ := c.state(time.Now()); return bare })
	return result
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("waited in vain for %s", what)
		}
	}
}

func TestASweptReadEndsAsAPlainOneDoes(t *testing.T) {
	for name, c := range map[string]struct {
		act  func(far, near net.Conn)
		want error
	}{
		"data":        {func(far, _ net.Conn) { _, _ = far.Write([]byte("x")) }, nil},
		"a hang-up":   {func(far, _ net.Conn) { far.Close() }, io.EOF},
		"its closing": {func(_, near net.Conn) { near.Close() }, net.ErrClosed},
		"a deadline":  {func(_, near net.Conn) { _ = near.SetDeadline(time.Now()) }, os.ErrDeadlineExceeded},
		"a far deadline": {
			func(_, near net.Conn) { _ = near.SetReadDeadline(time.Now().Add(nearDeadline + crowdTime/5)) }, os.ErrDeadlineExceeded,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := crowd(t)
			far, near := sweptPair(t, s)
			result := startRead(t, near)
			c.act(far, near)
			if err := <-result; !errors.Is(err, c.want) {
				t.Errorf("got %v, want %v", err, c.want)
			}
		})
	}
}

func TestAReaderIsNotLeftBehindWhenTheCrowdGoes(t *testing.T) {
	t.Parallel()
	s, disperse := crowd(t)
	far, near := sweptPair(t, s)
	result := startRead(t, near)
	disperse()
	await(t, "the sweeps to end", func() bool { return s.sweep.Load() == nil })
	if _, err := far.Write([]byte("x")); errors.Join(err, <-result) != nil {
		t.Error("the read failed")
	}
}

// Each socket echoes, so that its writes have to wait while it reads, and it changes pollers at random.
func TestSweptSocketsLoseNoByteAndSeeTheEnd(t *testing.T) {
	t.Parallel()
	s, _ := crowd(t)
	var all sync.WaitGroup
	defer all.Wait()
	for seed := range uint64(8) {
		far, near := sweptPair(t, s)
		_ = near.Conn.(*net.TCPConn).SetWriteBuffer(4 << 10)
		want := make([]byte, 1<<(6+2*seed))
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(want)
		pieces := make(chan []byte, len(want))
		all.Go(func() {
			defer close(pieces)
			for random := rand.New(rand.NewPCG(seed, 1)); ; SetPatient(near, random.IntN(8) > 0) {
				piece := make([]byte, 1+random.IntN(1<<random.IntN(17)))
				n, err := near.Read(piece)
				if err != nil {
					return
				}
				pieces <- piece[:n]
			}
		})
		all.Go(func() {
			defer near.Close()
			for piece := range pieces {
				_, _ = near.Write(piece)
			}
		})
		all.Go(func() {
			for random, rest := rand.New(rand.NewPCG(seed, 2)), want; len(rest) > 0; {
				time.Sleep(time.Duration(random.Int64N(int64(sweepInterval))))
				n, _ := far.Write(rest[:min(len(rest), 1+random.IntN(len(want)/8))])
				rest = rest[n:]
			}
			_ = far.(*net.TCPConn).CloseWrite()
			if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, want) {
				t.Errorf("seed %d: got %d bytes of %d: %v", seed, len(got), len(want), err)
			}
		})
	}
}

func TestSweepsOutlastTheLullBetweenTwoRounds(t *testing.T) {
	var s Sweeper
	w := &sweep{}
	for i, messages := range []int{crowdMessages, 0, 0, crowdMessages, 0, 0, 0} {
		s.messages, s.since = messages, time.Now().Add(-crowdTime)
		if got, want := s.look(w, nil), i < 6; got != want {
			t.Fatalf("after period %d, sweeps go on: %v, want %v", i, got, want)
		}
	}
}
