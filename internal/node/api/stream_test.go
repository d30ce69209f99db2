package api_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

type testStream struct {
	t *testing.T
	net.Conn
	in     *bufio.Reader
	credit uint64
}

func (s *site) stream(id pki.Identity) *testStream {
	st := s.upgrade(id, httpwire.StreamProtocol)
	st.next()
	return st
}

func (s *site) upgrade(id pki.Identity, protocol string) *testStream {
	conn, err := tls.Dial("tcp", strings.TrimPrefix(s.write[0].URL, "https://"), s.credential(id).ClientConfig(func(pki.Identity) bool { return true }))
	check(s.t, err)
	s.t.Cleanup(func() { conn.Close() })
	st := &testStream{t: s.t, Conn: conn, in: bufio.NewReader(conn)}
	fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", httpwire.PathStream, protocol)
	reply, err := http.ReadResponse(st.in, nil)
	check(s.t, err)
	if reply.Body.Close(); reply.StatusCode != http.StatusSwitchingProtocols || reply.Header.Get("Upgrade") != protocol {
		s.t.Fatalf("got status %d", reply.StatusCode)
	}
	return st
}

func (st *testStream) send(valueBytes int, keys ...string) {
	var message httpwire.Writes
	for _, key := range keys {
		message.Writes = append(message.Writes, readstest.Put(key, strings.Repeat("v", valueBytes)))
	}
	_, err := st.Write(httpwire.AppendFrame(nil, &message))
	check(st.t, err)
}

func (st *testStream) next() []httpwire.Run {
	var progress httpwire.Progress
	check(st.t, httpwire.ReadFrame(st.in, httpwire.MaxProgressBytes, &progress))
	st.credit = progress.CreditBytes
	return progress.Runs
}

// results returns the results of the next n writes to be answered, as text in order.
func (st *testStream) results(n int) (all []string) {
	for len(all) < n {
		for _, r := range st.next() {
			for i := range r.Count {
				all = append(all, fmt.Sprintf("%d.%d %v %v", r.Message, r.First+i, r.Outcome, r.Reason))
			}
		}
	}
	slices.Sort(all)
	return all
}

// holdWrites has the nodes decide nothing. Each write that they take comes on the channel.
func (s *site) holdWrites() <-chan heldWrite {
	held := make(chan heldWrite, 100)
	s.decide = func(w wire.Write, decided func(wire.Result)) { held <- heldWrite{string(w.Key), decided} }
	return held
}

type heldWrite struct {
	key     string
	decided func(wire.Result)
}

var sealed = wire.Result{Outcome: wire.Sealed, Epoch: 7}

func TestAStreamAnswersEachWriteAndMeetsARevocation(t *testing.T) {
	s := newSite(t)
	held := s.holdWrites()
	st := s.stream(pki.Identity{Role: pki.Publisher, Name: "acme", Prefixes: [][]byte{[]byte("a/")}})
	st.send(1, "a/1", "b/1", "a/2")
	st.send(1, "a/3")
	slow := <-held
	(<-held).decided(sealed)
	(<-held).decided(sealed)
	if got, want := st.results(3), []string{"0.1 refused forbidden", "0.2 sealed ", "1.0 sealed "}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	s.revoked.Store(true)
	st.send(1, "a/4")
	slow.decided(sealed)
	if got, want := st.results(2), []string{"0.0 sealed ", "2.0 refused forbidden"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAStreamNeedsAPublisherAndEndsAtABadFrame(t *testing.T) {
	s := newSite(t)
	upgrade := []string{"Connection", "Upgrade", "Upgrade", httpwire.StreamProtocol}
	s.do(http.DefaultClient, http.MethodGet, s.public[0].URL+httpwire.PathStream, nil, upgrade...).refused(httpwire.Forbidden)
	s.do(s.as(pki.PeerIdentity(2)), http.MethodGet, s.write[0].URL+httpwire.PathStream, nil, upgrade...).refused(httpwire.Forbidden)
	s.do(s.as(acme), http.MethodGet, s.write[0].URL+httpwire.PathStream, nil).refused(httpwire.BadInput)
	for _, delay := range []string{"501", "-1", "soon"} {
		s.do(s.as(acme), http.MethodGet, s.write[0].URL+httpwire.PathStream, nil, append(upgrade, httpwire.HeaderAnswerDelay, delay)...).refused(httpwire.BadInput)
	}
	for _, frame := range []string{"\xff\xff\xff\xff", "\x00\x00\x00\x02\x01\x00", "\x00\x00\x00\x01\x09"} {
		st := s.stream(acme)
		_, _ = st.Write([]byte(frame))
		if _, err := st.in.ReadByte(); err == nil {
			t.Errorf("after %q the stream went on", frame)
		}
	}
}

func TestALoaderWaitsForCreditAndOthersDoNot(t *testing.T) {
	s := newSite(t)
	s.window.Store(10_000)
	held := s.holdWrites()
	loader := s.stream(acme)
	if loader.credit != 10_000 {
		t.Errorf("the only publisher has %d bytes of credit, want the window", loader.credit)
	}
	loader.send(20_000, "first")
	loader.send(1, "beyond its credit")
	first := <-held
	s.stream(pki.Identity{Role: pki.Publisher, Name: "light"}).send(1, "light")
	if got := (<-held).key; got != "light" {
		t.Fatalf("the node took %q", got)
	}
	// A request waits as well, and has certainly not been applied if it gives up.
	s.do(s.as(acme), http.MethodPut, s.write[0].URL+"/v1/key?key=a&wait_ms=20", make([]byte, 20_000)).refused(httpwire.Overloaded)
	first.decided(sealed)
	if got := (<-held).key; got != "beyond its credit" {
		t.Fatalf("the node took %q", got)
	}
	for s.window.Store(100); loader.credit > 100; {
		loader.next()
	}
}

func TestAStreamEchoesBeforeItsWritesAreDecided(t *testing.T) {
	s := newSite(t)
	held, st := s.holdWrites(), s.stream(pki.Identity{Role: pki.Publisher, Name: "acme"})
	st.send(1, "a")
	_, err := st.Write(httpwire.AppendEmptyFrame(nil))
	check(t, err)
	for size := 1; size > 0; {
		size, err = httpwire.ReadFrameSize(st.in, httpwire.MaxProgressBytes)
		check(t, err)
		_, err = st.in.Discard(size)
		check(t, err)
	}
	st.send(1, "b")
	(<-held).decided(sealed)
	(<-held).decided(sealed)
	if got, want := st.results(2), []string{"0.0 sealed ", "1.0 sealed "}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
