package daemon

import (
	"context"
	"crypto/rand"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// The hosts are addresses, which are neither looked up nor reached.
func TestANodeWithoutDataWaitsBesideAnotherDomainOfItsMachine(t *testing.T) {
	authority := rand.Text()
	node := func(id wire.Peer, host string) *process {
		folder := &registry.Process{Authority: authority, Self: wire.PeerInfo{ID: id, Addr: host + ":1", Domain: host}}
		return &process{Process: folder, Options: Options{Log: slog.New(slog.DiscardHandler)}}
	}
	running, stop := context.WithCancel(t.Context())
	if !node(1, "192.0.2.1").announce(running, false) || !node(2, "192.0.2.2").announce(running, true) {
		t.Fatal("the first node, or one with data, is held back")
	}
	third, started := node(3, "192.0.2.3"), make(chan bool)
	go func() { started <- third.announce(t.Context(), false) }()
	for third.heldBack.Load() == nil && wait.For(t.Context(), time.Millisecond) {
		select {
		case <-started:
			t.Fatal("a node without data has started")
		default:
		}
	}
	if why := *third.heldBack.Load(); !strings.Contains(why.Error(), "runs on this machine too") {
		t.Errorf("it is held back by: %v", why)
	}
	if stop(); !<-started {
		t.Error("it does not start once the others have ended")
	}
}
