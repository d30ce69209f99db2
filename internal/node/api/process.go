package api

import (
	"encoding/json"
	"io"
	"net/http"
	"runtime/metrics"
	"syscall"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// A Process describes a process that serves no records, such as a sealer.
type Process struct {
	Self    wire.Peer
	Epoch   func() uint64   // the newest that it knows
	Ready   func() error    // why it is not taking part yet, or nil
	Metrics func() []Metric // may be nil
}

// NewProcess returns the handler of p's /livez, /readyz, /metrics and /v1/stats.
func NewProcess(p Process) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+httpwire.PathLive, live)
	mux.Handle("GET "+httpwire.PathMetrics, metricsHandler(p.Metrics))
	mux.HandleFunc("GET "+httpwire.PathReady, func(w http.ResponseWriter, r *http.Request) {
		if err := p.Ready(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		live(w, r)
	})
	mux.HandleFunc("GET "+httpwire.PathStats, func(w http.ResponseWriter, _ *http.Request) {
		w.Header()["Content-Type"] = typeJSON
		_ = json.NewEncoder(w).Encode(processStats(p.Self, p.Epoch())) // Only a client that has gone fails it.
	})
	return mux
}

func live(w http.ResponseWriter, _ *http.Request) {
	w.Header()["Cache-Control"] = cacheNever
	_, _ = io.WriteString(w, "ok\n")
}

func processStats(self wire.Peer, epoch uint64) httpwire.Stats {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // Only bad arguments fail it.
	memory := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(memory)
	return httpwire.Stats{
		Name: self.String(), Epoch: epoch,
		CPUSeconds:  time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds(),
		MemoryBytes: memory[0].Value.Uint64() - memory[1].Value.Uint64(),
	}
}
