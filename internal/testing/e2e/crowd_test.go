package e2e

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/net/conns"
)

// Each of the node's ports has places for about half of a crowd.
func TestACrowdOfConnectionsTakesTurns(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers, o.Spec.Shards, o.MemoryBytes = 3, 1, 1, 256<<20 })
	config, err := client.LoadConfig(c.ConfigPath())
	Check(t, err)
	settings, err := config.TLS()
	Check(t, err)
	layout, err := c.Client.Layout(t.Context())
	Check(t, err)
	read, write := layout.Shards[0].Holders[0], ""
	for _, n := range c.Nodes {
		if n.URL == read {
			write = n.WriteURL
		}
	}
	for _, crowd := range []struct {
		name              string
		http2             bool
		clients, requests int
	}{
		{"writers", false, 1200, 3},
		{"writers with HTTP/2", true, 500, 3},
	} {
		var mu sync.Mutex
		var clients sync.WaitGroup
		endings := map[string]int{}
		for i := range crowd.clients {
			clients.Go(func() {
				own := &http.Transport{TLSClientConfig: settings.Clone(), ForceAttemptHTTP2: crowd.http2}
				defer own.CloseIdleConnections()
				for range crowd.requests {
					ending := endingOf(own, fmt.Sprintf("%s/v1/key?key=k%d", write, i))
					mu.Lock()
					endings[ending]++
					mu.Unlock()
				}
			})
		}
		clients.Wait()
		t.Logf("%s: %v", crowd.name, endings)
		if endings["cut"] > 0 || endings["200"] < crowd.clients*crowd.requests/2 {
			t.Errorf("the requests of the %s ended as %v", crowd.name, endings)
		}
	}
	if cut := readInACrowd(t, read); cut > 0 {
		t.Errorf("%d reads were cut off", cut)
	}
}

func TestANodeThatStallsDoesNotTakeItsReadersForSilent(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers, o.Spec.Shards, o.MemoryBytes = 3, 1, 1, 256<<20 })
	_, holders := c.Holders(t, []byte("k1"))
	var stalling sync.WaitGroup
	defer stalling.Wait()
	stalling.Go(func() {
		for range 5 {
			time.Sleep(conns.UseGrace)
			holders[0].Pause()
			time.Sleep(conns.UseGrace * 3 / 2)
			holders[0].Resume()
		}
	})
	if cut := readInACrowd(t, holders[0].URL); cut > 0 {
		t.Errorf("%d reads were cut off", cut)
	}
}

func readInACrowd(t *testing.T, url string) int64 {
	var readers sync.WaitGroup
	var cut atomic.Int64
	for range 3000 {
		readers.Go(func() { cut.Add(readInTurns(t, strings.TrimPrefix(url, "http://"), 20)) })
	}
	readers.Wait()
	return cut.Load()
}

// readInTurns makes reads one after another, and returns how many got no reply though they were sent promptly.
func readInTurns(t *testing.T, address string, reads int) (cut int64) {
	for reads > 0 {
		usedAt := time.Now()
		conn, err := net.Dial("tcp", address)
		if err != nil {
			t.Error(err)
			return cut
		}
		for in, more := bufio.NewReader(conn), true; more && reads > 0; reads-- {
			began := time.Now()
			_, _ = io.WriteString(conn, "GET /v1/key?key=k1&format=bin HTTP/1.1\r\nHost: a\r\n\r\n") // The reply shows any error.
			prompt := time.Since(usedAt) < conns.UseGrace/2
			reply, err := http.ReadResponse(in, nil)
			if err == nil {
				_, err = io.Copy(io.Discard, reply.Body)
				reply.Body.Close()
			}
			if more, usedAt = err == nil && !reply.Close, began; err != nil && prompt {
				cut++
			}
		}
		conn.Close()
	}
	return cut
}

// endingOf returns the status of a write's reply, "cut" if none came, or "unsent" if it got no connection.
func endingOf(by *http.Transport, url string) string {
	var sent atomic.Bool
	ctx := httptrace.WithClientTrace(context.Background(), &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { sent.Store(true) }})
	request, _ := http.NewRequestWithContext(ctx, http.MethodPut, url, strings.NewReader("value")) // The URL is well formed.
	reply, err := (&http.Client{Transport: by, Timeout: Patience}).Do(request)
	if err != nil && !sent.Load() {
		return "unsent"
	} else if err != nil {
		return "cut"
	}
	defer reply.Body.Close()
	if _, err := io.Copy(io.Discard, reply.Body); err != nil {
		return "cut"
	}
	return fmt.Sprint(reply.StatusCode)
}
