package chaos

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/testing/e2e"
)

const budgetBytes = 256 << 20

func withBudget(o *devcluster.Options) { o.MemoryBytes = budgetBytes }

// checkMemory fails the test if a node holds more than its budget, and returns the most that any holds.
func checkMemory(t *testing.T, nodes ...process) (most uint64) {
	t.Helper()
	for _, p := range nodes {
		response, err := http.Get(p.URL + httpwire.PathStats)
		e2e.Check(t, err)
		var stats httpwire.Stats
		e2e.Check(t, errors.Join(json.NewDecoder(response.Body).Decode(&stats), response.Body.Close()))
		most = max(most, stats.MemoryBytes)
	}
	if most > budgetBytes {
		t.Errorf("a node holds %d MiB, want at most %d", most>>20, budgetBytes>>20)
	}
	return most
}

func TestOverloadIsRefusedWithinTheMemoryBudget(t *testing.T) {
	const wantRefusals, leastTime = 10_000, 5 * time.Second
	w := watch(t, withBudget)
	ctx, stop := context.WithTimeout(t.Context(), e2e.Patience)
	defer stop()
	var refusals atomic.Int64
	done := make(chan error)
	go func() {
		done <- flood(ctx, w.config, func(r client.Result) {
			if r.Outcome == client.Refused && r.Reason == client.Overloaded {
				refusals.Add(1)
			}
		})
	}()
	var most uint64
	for started := time.Now(); ctx.Err() == nil && !t.Failed() && (refusals.Load() < wantRefusals || time.Since(started) < leastTime); {
		most = max(most, checkMemory(t, w.Nodes...))
		time.Sleep(e2e.EpochInterval / 5)
	}
	stop()
	if e2e.Check(t, <-done); refusals.Load() < wantRefusals {
		t.Errorf("got %d refusals for overload, want %d", refusals.Load(), wantRefusals)
	}
	t.Logf("%d refusals; a node held at most %d MiB", refusals.Load(), most>>20)
	w.finish(t)
}

func TestSlowClientsDelayNobodyAndAreDropped(t *testing.T) {
	const each = 100
	w := watch(t, withBudget)
	key := "large"
	result, err := w.Client.Put(t.Context(), []byte(key), make([]byte, client.MaxValueBytes))
	if err != nil || result.Outcome != client.Sealed {
		t.Fatalf("got %+v, %v, want it sealed", result, err)
	}
	_, holders := w.Holders(t, []byte(key))
	tlsConfig, err := w.config.TLS()
	e2e.Check(t, err)
	tlsConfig.NextProtos = nil
	stall := func(url, request string) net.Conn {
		scheme, address, _ := strings.Cut(url, "://")
		conn, err := net.Dial("tcp", address)
		e2e.Check(t, err)
		if scheme == "https" {
			conn = tls.Client(conn, tlsConfig)
		}
		t.Cleanup(func() { conn.Close() })
		_, err = io.WriteString(conn, request)
		e2e.Check(t, err)
		return conn
	}
	var silent []net.Conn
	for range each {
		// One never ends its headers, one never reads its replies, and one never ends its write.
		silent = append(silent, stall(holders[0].URL, "GET /v1/root HTTP/1.1\r\nHost: node\r\n"))
		stall(holders[0].URL, strings.Repeat(fmt.Sprintf("GET /v1/key?key=%s HTTP/1.1\r\nHost: node\r\n\r\n", key), 20))
		stall(holders[0].WriteURL, fmt.Sprintf("POST /v1/writes HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n1", httpwire.MaxBodyBytes))
	}
	// With a backup gone, the crowded node must take part in every write and proof of that shard.
	holders[1].Kill()
	w.writeEverywhere(t)
	w.recorder.DemandCopies(t.Context(), keysProvenApart)
	t.Logf("a node held %d MiB", checkMemory(t, holders[0])>>20)
	for _, conn := range silent {
		e2e.Check(t, conn.SetReadDeadline(time.Now().Add(e2e.Patience)))
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("the node kept a connection that never ended its headers")
		}
	}
	w.finish(t, holders[1])
}
