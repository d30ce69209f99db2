package api

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

// A startingProver holds all reads, as an archive does that has just started.
type startingProver struct{ Prover }

func (startingProver) Await(ctx context.Context, _ []byte, _ httpwire.Optional, _ uint64) (uint64, error) {
	select {
	case <-ctx.Done():
	case <-time.After(time.Minute):
	}
	return 0, httpwire.Errorf(httpwire.Recovering, "it has just started")
}

func TestShortReadsWaitNoLongerThanTheirConnection(t *testing.T) {
	s, _ := oneRecord(t, 1)
	s.prover, s.cfg.Reads = startingProver{s.prover}, nil
	body := briefOfKeys("a", 1).Body
	for _, request := range []string{
		"GET /v1/key?key=a&format=bin HTTP/1.1\r\nHost: a\r\n\r\n",
		"GET /v1/range?start=a&format=bin HTTP/1.1\r\nHost: a\r\n\r\n",
		fmt.Sprintf("POST /v1/keys?format=bin HTTP/1.1\r\nHost: a\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s", httpwire.TypeBinary, len(body), body),
	} {
		synctest.Test(t, func(t *testing.T) {
			port, served := conns.NewPort(conns.Limits{Connections: 1, Memory: memory.Fixed(1 << 20)}), make(chan struct{}, 1)
			near, far := net.Pipe()
			go func() {
				newHTTP1(s, slog.Default()).Serve(port.Admit(far))
				served <- struct{}{}
			}()
			go func() { _, _ = io.WriteString(near, request) }()
			synctest.Wait()
			newcomer, _ := net.Pipe()
			port.Admit(newcomer)
			if synctest.Wait(); len(served) == 0 {
				t.Errorf("%.14s waits on after its connection was closed for room", request)
			}
			<-served
		})
	}
}
