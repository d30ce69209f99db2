package cli

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// servedBy returns the folder of node-1, and a function that records the address at which stats are served.
func servedBy(t *testing.T, stats func() httpwire.Stats) (folders []*registry.Process, arrive func()) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(stats()) }))
	t.Cleanup(server.Close)
	dir, spec := t.TempDir(), registry.DefaultSpec()
	spec.Shards, spec.Slots, spec.EpochInterval, spec.DomainPerProcess = 2, 4, 100*time.Millisecond, true
	spec.Machines = []registry.Machine{{Host: "127.0.0.1", Port: registry.DefaultPort, Nodes: 3, Sealers: 1}}
	if _, err := registry.Create(t.Context(), dir, spec, nil); err != nil {
		t.Fatal(err)
	}
	folders, err := registry.ReadMachine(spec.MachineDir(dir, 0))
	if err != nil {
		t.Fatal(err)
	}
	record := func(url string) {
		p := *folders[0]
		p.Self.URL = url
		if err := p.Save(); err != nil {
			t.Error(err)
		}
	}
	folders[0].Self.URL = "nowhere:"
	record(folders[0].Self.URL)
	return folders[:1], func() { record(server.URL) }
}

func nothingElse(context.Context, []*registry.Process, uint64) error { return nil }

func TestReadyNeedsTheProcessItselfToMakeProgress(t *testing.T) {
	var epoch atomic.Uint64
	for want, stats := range map[string]func() httpwire.Stats{
		"no epochs":   func() httpwire.Stats { return httpwire.Stats{Name: "node-1", Epoch: 7} },
		"its disk":    func() httpwire.Stats { return httpwire.Stats{Name: "node-1", Epoch: epoch.Add(1), DiskStuck: true} },
		"answered by": func() httpwire.Stats { return httpwire.Stats{Name: "node-2", Epoch: epoch.Add(1)} },
	} {
		folders, arrive := servedBy(t, stats)
		arrive()
		if err := awaitReady(t.Context(), folders, time.Now(), nothingElse); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestReadyFollowsAProcessToItsNewAddress(t *testing.T) {
	var epoch atomic.Uint64
	folders, arrive := servedBy(t, func() httpwire.Stats { return httpwire.Stats{Name: "node-1", Epoch: epoch.Add(1)} })
	arrive() // The command has read the folder before this.
	if err := awaitReady(t.Context(), folders, time.Now().Add(10*time.Second), nothingElse); err != nil {
		t.Error(err)
	}
}
