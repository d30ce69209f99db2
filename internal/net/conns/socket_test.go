package conns

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func tunedPair(t *testing.T) (dialled, accepted net.Conn) {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if dialled, err = net.Dial("tcp", l.Addr().String()); err == nil {
		accepted, err = l.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = dialled.Close(), accepted.Close() })
	return Tune(dialled), Tune(accepted)
}

func TestATunedSocketCarriesMoreThanTheKernelHolds(t *testing.T) {
	from, to := tunedPair(t)
	want := make([]byte, 32*maxUnsentBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(want)
	go func() {
		if n, err := from.Write(want); n != len(want) || err != nil {
			t.Errorf("wrote %d bytes of %d: %v", n, len(want), err)
		}
		from.Close()
	}()
	if got, err := io.ReadAll(to); err != nil || !bytes.Equal(got, want) {
		t.Errorf("read %d bytes of %d: %v", len(got), len(want), err)
	}
}

func TestATunedSocketFailsAsAPlainOneDoes(t *testing.T) {
	c, peer := tunedPair(t)
	expect := func(what string, want error, transfer func([]byte) (int, error)) {
		t.Helper()
		if _, err := transfer(make([]byte, 1)); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", what, err, want)
		}
	}
	_ = c.SetDeadline(time.Now().Add(time.Millisecond))
	expect("a read past its deadline", os.ErrDeadlineExceeded, c.Read)
	expect("a write past its deadline", os.ErrDeadlineExceeded, c.Write)
	_ = c.SetDeadline(time.Time{})
	_ = peer.(interface{ SetLinger(int) error }).SetLinger(0)
	peer.Close()
	expect("a read after a reset", syscall.ECONNRESET, c.Read)
	expect("a write after a reset", syscall.EPIPE, c.Write)
	c.Close()
	expect("a read after Close", net.ErrClosed, c.Read)
}
