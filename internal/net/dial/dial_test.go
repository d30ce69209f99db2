package dial_test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/net/dial"
)

const (
	timeout = time.Second
	// Only the sound address is really dialled.
	sound, silent, refusing = "127.0.0.1", "127.0.0.2", "127.0.0.3"
	unroutable              = "::1"
)

// A world has one name, its name server, and a port that accepts and says nothing.
type world struct {
	dial.Dialer
	address, port string

	mu  sync.Mutex // Lookups wait while it is held.
	ips []string
}

func newWorld(t *testing.T, ips ...string) *world {
	t.Parallel()
	listener, err := net.Listen("tcp", sound+":0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	w := &world{ips: ips, port: strings.TrimPrefix(listener.Addr().String(), sound)}
	w.address, w.Timeout = rand.Text()+".test."+w.port, timeout
	w.Resolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go w.answer(far)
		return near, nil
	}}
	w.ControlContext = func(ctx context.Context, _, address string, _ syscall.RawConn) error {
		switch address {
		case sound + w.port:
			return nil
		case "[" + unroutable + "]" + w.port:
			return syscall.ENETUNREACH
		case silent + w.port:
			<-ctx.Done()
			return ctx.Err()
		}
		return syscall.ECONNREFUSED
	}
	return w
}

// answer replies to one query of DNS over TCP.
func (w *world) answer(c net.Conn) {
	defer c.Close()
	query := make([]byte, 512)
	if _, err := c.Read(query); err != nil {
		return
	}
	typeAt := 15 + slices.Index(query[14:], 0)
	reply := slices.Concat(query[:4], []byte{0x85, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, query[14:typeAt+4])
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, text := range w.ips {
		const typeA = 1
		if kind, ip := query[typeAt+1], netip.MustParseAddr(text); ip.Is4() == (kind == typeA) {
			reply = slices.Concat(reply, []byte{0xc0, 12, 0, kind, 0, 1, 0, 0, 0, 0, 0, byte(ip.BitLen() / 8)}, ip.AsSlice())
			reply[9]++
		}
	}
	binary.BigEndian.PutUint16(reply, uint16(len(reply)-2))
	_, _ = c.Write(reply)
}

func (w *world) wantDial(t *testing.T, patience time.Duration, want error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	conn, err := w.DialContext(ctx, "tcp", w.address)
	if err == nil {
		conn.Close()
	}
	if !errors.Is(err, want) {
		t.Errorf("dial: %v, want %v", err, want)
	}
}

func TestALookupMayOutlastTheTimeout(t *testing.T) {
	w := newWorld(t, sound)
	w.mu.Lock()
	time.AfterFunc(timeout*3/2, w.mu.Unlock)
	w.wantDial(t, time.Minute, nil)
}

func TestASilentAddressDoesNotHideTheNext(t *testing.T) {
	newWorld(t, silent, refusing, sound).wantDial(t, time.Minute, nil)
}

func TestAnImpatientCallerGetsThroughLater(t *testing.T) {
	w := newWorld(t, sound)
	var err error
	for range 5 {
		w.mu.Lock() // No lookup ends while a dial waits for it.
		ctx, cancel := context.WithTimeout(t.Context(), timeout/2)
		var conn net.Conn
		conn, err = w.DialContext(ctx, "tcp", w.address)
		cancel()
		w.mu.Unlock()
		if err == nil {
			conn.Close()
			return
		}
		time.Sleep(timeout / 10)
	}
	t.Error(err)
}

func TestANameThatMovesIsFollowedAtOnce(t *testing.T) {
	w := newWorld(t, refusing)
	w.wantDial(t, time.Minute, syscall.ECONNREFUSED)
	w.mu.Lock()
	w.ips = []string{sound}
	time.AfterFunc(timeout/2, w.mu.Unlock)
	w.wantDial(t, time.Minute, nil)
}

func TestASlowLookupLeadsToNoOldAddress(t *testing.T) {
	w := newWorld(t, sound)
	began := time.Now()
	w.wantDial(t, time.Minute, nil)
	time.Sleep(time.Since(began) + timeout)
	w.mu.Lock()
	w.ips = []string{refusing}
	time.AfterFunc(timeout/2, w.mu.Unlock)
	w.wantDial(t, time.Minute, syscall.ECONNREFUSED)
}

func TestADialIsRefusedOnlyIfNoAddressLeavesDoubt(t *testing.T) {
	for ips, want := range map[[2]string]error{
		{silent, refusing}: context.DeadlineExceeded, {refusing, silent}: context.DeadlineExceeded,
		{refusing, "127.0.0.4"}: syscall.ECONNREFUSED, {unroutable, refusing}: syscall.ECONNREFUSED,
	} {
		t.Run(fmt.Sprint(ips), func(t *testing.T) { newWorld(t, ips[:]...).wantDial(t, time.Minute, want) })
	}
}

func TestADialHoldsFewSockets(t *testing.T) {
	w := newWorld(t, "127.0.0.4", "127.0.0.5", "127.0.0.6", "127.0.0.7", "127.0.0.8", "127.0.0.9")
	var open, tried atomic.Int32
	w.ControlContext = func(ctx context.Context, _, _ string, _ syscall.RawConn) error {
		tried.Add(1)
		defer open.Add(-1)
		if n := open.Add(1); n > 3 {
			t.Errorf("%d sockets are open", n)
		}
		<-ctx.Done()
		return ctx.Err()
	}
	w.wantDial(t, time.Minute, context.DeadlineExceeded)
	if n := int(tried.Load()); n != len(w.ips) {
		t.Errorf("%d of %d addresses were tried", n, len(w.ips))
	}
}

func TestAnUnknownNameFails(t *testing.T) {
	w := newWorld(t)
	_, err := w.DialContext(t.Context(), "tcp", w.address)
	if failure, ok := errors.AsType[*net.DNSError](err); !ok || !failure.IsNotFound {
		t.Errorf("dial: %v, want no such host", err)
	}
}

func TestTheTimeoutEndsEachHandshake(t *testing.T) {
	w := newWorld(t, silent)
	for _, address := range []string{w.address, silent + w.port, sound + w.port} {
		if _, err := w.DialTLS(t.Context(), address, new(tls.Config)); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("dial %s: %v, want a timeout", address, err)
		}
	}
}
