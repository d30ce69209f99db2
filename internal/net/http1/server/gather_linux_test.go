package server

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/sys/memory"
	"github.com/shardroot/shardroot/internal/sys/sched"
)

// A repeater replies with the query. The path says which of its methods is to.
type repeater struct {
	mostTogether atomic.Int32
	// A request for /hold/... sends on held, and then waits for release to be closed.
	held, release chan struct{}
}

const bigBytes = 10_000

func (*repeater) Gate() *sched.Gate { return nil }

func (h *repeater) Cores() int { return 1 + cap(h.held) }

func (h *repeater) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	r.Context().Done()
	_, _ = io.WriteString(w, r.URL.RawQuery)
}

func (h *repeater) ServeShort(b *ShortRequest) {
	if b.Gather = b.Path != "/long"; b.Gather {
		repeat(b)
	}
}

func repeat(b *ShortRequest) {
	if b.Fields, b.Reply = append(b.Fields, "A: b\r\n"...), append(b.Reply, b.Query...); b.Path == "/big" {
		b.Reply = append(b.Reply, strings.Repeat(".", bigBytes)...)
	}
}

func (h *repeater) ServeRound(requests []*ShortRequest, haste Haste) {
	h.mostTogether.Store(max(h.mostTogether.Load(), int32(len(requests))))
	for _, b := range requests {
		switch {
		case b.Path == "/long" || b.Path == "/alone":
		case b.Path == "/handler":
			b.Handler = h
		case b.Path == "/panic":
			panic("a broken invariant")
		case strings.HasSuffix(b.Path, "/soon") && haste == AtOnce:
			b.Gather = true
		case strings.HasPrefix(b.Path, "/hold/"):
			h.held <- struct{}{}
			<-h.release
			fallthrough
		default:
			repeat(b)
		}
	}
}

func listen(t *testing.T, s *Server, cores, connections int) (string, *repeater) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	h := &repeater{held: make(chan struct{}, cores-1), release: make(chan struct{})}
	s.Handler = h
	go func() { _ = s.Listen(l, conns.Limits{Connections: connections, Memory: memory.Fixed(1 << 30)}) }()
	return l.Addr().String(), h
}

// A borrowed is the client of a connection that has been lent.
type borrowed struct {
	*net.TCPConn
	t  *testing.T
	in *bufio.Reader
}

func requestFor(path, query string) string {
	return "GET " + path + "?" + query + " HTTP/1.1\r\nHost: a\r\n\r\n"
}

func dialLent(t *testing.T, addr string) *borrowed {
	c := &borrowed{TCPConn: dial(t, addr, ""), t: t}
	c.in = bufio.NewReader(c)
	_ = c.SetDeadline(time.Now().Add(30 * time.Second))
	for range lendAfter + 1 {
		c.send(requestFor("/", "first"))
		c.want("first")
	}
	return c
}

func (c *borrowed) send(text string) { _, _ = io.WriteString(c, text) }

func (c *borrowed) want(query string) bool {
	c.t.Helper()
	var body []byte
	reply, err := http.ReadResponse(c.in, nil)
	if err == nil {
		body, err = io.ReadAll(reply.Body)
		reply.Body.Close()
	}
	if got := strings.TrimRight(string(body), "."); err != nil || got != query {
		c.t.Errorf("got %q, %v; want %q", got, err, query)
		return false
	}
	return true
}

func (c *borrowed) wantEnd() {
	c.t.Helper()
	if _, err := c.in.Peek(1); err == nil || strings.Contains(err.Error(), "timeout") {
		c.t.Errorf("got %v, want the connection's end", err)
	}
}

func TestLentConnectionsAnswerEveryRequestInOrder(t *testing.T) {
	for _, cores := range []int{1, 4} {
		addr, _ := listen(t, testServer(), cores, 100)
		var clients sync.WaitGroup
		for client := range 2 * MaxRound {
			c, r := dialLent(t, addr), rand.New(rand.NewPCG(uint64(client), 1))
			clients.Go(func() {
				for range 60 {
					var text string
					var queries []string
					for range []int{1, 1, 1, 1, 2, 90}[r.IntN(6)] {
						query := fmt.Sprint(r.Uint64())
						text += requestFor([]string{"/", "/", "/", "/soon", "/alone", "/long", "/handler"}[r.IntN(7)], query)
						queries = append(queries, query)
					}
					cut := min(len(text), r.IntN(4*len(text)))
					c.send(text[:cut])
					c.send(text[cut:])
					for _, query := range queries {
						if !c.want(query) {
							return
						}
					}
				}
				c.send(requestFor("/", "last"))
				_ = c.CloseWrite()
				c.want("last")
				c.wantEnd()
			})
		}
		clients.Wait()
	}
}

func TestRequestsThatComeMeanwhileShareARound(t *testing.T) {
	addr, h := listen(t, testServer(), 1, 100)
	first, others := dialLent(t, addr), make([]*borrowed, 10)
	for i := range others {
		others[i] = dialLent(t, addr)
	}
	first.send(requestFor("/hold/", "held"))
	<-h.held
	for i, c := range others {
		c.send(requestFor("/", fmt.Sprint(i)))
	}
	close(h.release)
	for i, c := range others {
		c.want(fmt.Sprint(i))
	}
	if got := h.mostTogether.Load(); got < 2 {
		t.Errorf("at most %d requests were answered together", got)
	}
}

func TestARequestThatWaitsHoldsUpNoOther(t *testing.T) {
	addr, h := listen(t, testServer(), 1, 100)
	slow, quick := dialLent(t, addr), dialLent(t, addr)
	slow.send(requestFor("/hold/soon", "slow"))
	<-h.held
	for _, path := range []string{"/", "/soon"} {
		quick.send(requestFor(path, "quick"))
		quick.want("quick")
	}
	close(h.release)
	slow.want("slow")
}

func TestAClientThatReadsLateGetsWholeRepliesAndHoldsUpNoOther(t *testing.T) {
	addr, _ := listen(t, testServer(), 1, 100)
	late, quick := dialLent(t, addr), dialLent(t, addr)
	const requests = 200
	for i := range requests {
		late.send(requestFor("/big", fmt.Sprint(i)))
		if quick.send(requestFor("/", "quick")); !quick.want("quick") {
			return
		}
	}
	for i := range requests {
		if !late.want(fmt.Sprint(i)) {
			break
		}
	}
}

func TestALentConnectionEnds(t *testing.T) {
	t.Run("when it is idle", func(t *testing.T) {
		s := testServer()
		s.IdleTimeout = time.Second
		addr, _ := listen(t, s, 1, 100)
		dialLent(t, addr).wantEnd()
	})
	t.Run("when the port needs its place", func(t *testing.T) {
		addr, _ := listen(t, testServer(), 1, 1)
		old := dialLent(t, addr)
		dialLent(t, addr)
		old.wantEnd()
	})
	t.Run("alone, when its handler panics", func(t *testing.T) {
		addr, _ := listen(t, testServer(), 1, 100)
		c, other := dialLent(t, addr), dialLent(t, addr)
		c.send(requestFor("/panic", ""))
		c.wantEnd()
		other.send(requestFor("/", "still"))
		other.want("still")
	})
}
