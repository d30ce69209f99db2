package api

import (
	"math"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

const (
	namespace  = "shardroot"
	maxScrapes = 4 // at once
)

// A Metric is one figure of a process at the time of a scrape.
type Metric struct {
	Name    string // without the prefix "shardroot_"
	Help    string
	Counter bool // it only rises; otherwise it is a gauge
	Labels  map[string]string
	Value   float64
}

// sampled is a Prometheus collector over a function, which may be nil.
type sampled func() []Metric

// Describe sends nothing, which makes the collector an unchecked one.
func (sampled) Describe(chan<- *prometheus.Desc) {}

func (sample sampled) Collect(out chan<- prometheus.Metric) {
	if sample == nil {
		return
	}
	for _, m := range sample() {
		kind := prometheus.GaugeValue
		if m.Counter {
			kind = prometheus.CounterValue
		}
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(namespace+"_"+m.Name, m.Help, nil, m.Labels), kind, m.Value)
	}
}

func metricsHandler(sample sampled, more ...prometheus.Collector) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(sample, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	registry.MustRegister(more...)
	// With a timeout the reply is built apart from the client, so one that reads nothing keeps no place.
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes, Timeout: pieceTimeout})
}

// meters count what the API does.
type meters struct {
	handler          http.Handler
	durations        *prometheus.HistogramVec
	refusals, writes *prometheus.CounterVec
	shed             prometheus.Counter // among the refusals
}

func newMeters(sample sampled) *meters {
	m := &meters{
		durations: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Namespace: namespace, Name: "http_request_seconds", Help: "Time to answer a request, including any wait for a seal.",
			Buckets: []float64{0.0005, 0.002, 0.01, 0.025, 0.1, 0.5, 2, 3, 10},
		}, []string{"path"}),
		refusals: prometheus.NewCounterVec(prometheus.CounterOpts{
			Namespace: namespace, Name: "http_refusals_total", Help: "Requests refused or redirected.",
		}, []string{"error"}),
		writes: prometheus.NewCounterVec(prometheus.CounterOpts{
			Namespace: namespace, Name: "http_writes_total", Help: "Writes answered.",
		}, []string{"outcome", "reason"}),
	}
	// A series that first appears with its first failure shows no increase.
	m.refusals.WithLabelValues(string(httpwire.Overloaded))
	for _, r := range []wire.Result{
		{Outcome: wire.Sealed}, {Outcome: wire.Unknown, Reason: wire.TimedOut}, {Outcome: wire.Unknown, Reason: wire.NotPrimary},
		{Outcome: wire.Refused, Reason: wire.NoQuorum}, {Outcome: wire.Refused, Reason: wire.Overloaded}, {Outcome: wire.Refused, Reason: wire.DiskFull},
		{Outcome: wire.Refused, Reason: wire.MemoryFull},
	} {
		m.writes.WithLabelValues(r.Outcome.String(), r.Reason.String())
	}
	m.shed = m.refusals.WithLabelValues(string(httpwire.Overloaded))
	m.handler = metricsHandler(sample, m.durations, m.refusals, m.writes)
	return m
}

// countWrites counts runs of equal results, since a batch's are mostly alike.
func (m *meters) countWrites(runs []httpwire.Run) {
	for len(runs) > 0 {
		result, n := runs[0].Result, 0.0
		for ; len(runs) > 0 && runs[0].Result == result; runs = runs[1:] {
			n += float64(runs[0].Count)
		}
		m.writes.WithLabelValues(result.Outcome.String(), result.Reason.String()).Add(n)
	}
}

// metrics returns the read path's figures, and the node's own.
func (s *Server) metrics() []Metric {
	newest, counts := s.cfg.Reads.Newest(), s.cfg.Reads.Counts()
	var serving, records float64
	for _, r := range s.cfg.Reads.Replicas() {
		if records += float64(r.Records); r.Ready {
			serving++
		}
	}
	rootAge, clockError := math.Inf(1), math.NaN()
	if now := s.cfg.Reads.RegistryTime(); !now.IsZero() && !newest.Time.IsZero() {
		rootAge, clockError = now.Sub(newest.Time).Seconds(), time.Since(now).Seconds()
	}
	all := []Metric{
		{Name: "root_age_seconds", Help: "Age of the newest root that this node serves; +Inf until a sealer has given it one.", Value: rootAge},
		{Name: "clock_error_seconds", Help: "How far this machine's clock is ahead of the time that the sealers agree on.", Value: clockError},
		{Name: "served_epoch", Help: "The newest epoch that this node serves.", Value: float64(newest.Epoch)},
		{Name: "served_replicas", Help: "Replicas that serve the newest epoch.", Value: serving},
		{Name: "served_records", Help: "Records in those replicas.", Value: records},
		{Name: "read_cache_bytes", Help: "Memory in cached pages, openings and epochs.", Value: float64(counts.CacheBytes)},
		{Name: "proofs_total", Help: "Key proofs and range segments made.", Counter: true, Value: float64(counts.Proofs)},
		{Name: "read_page_misses_total", Help: "Pages loaded and hashed for readers.", Counter: true, Value: float64(counts.PageMisses)},
		{Name: "read_opening_misses_total", Help: "Openings computed for readers.", Counter: true, Value: float64(counts.OpeningMisses)},
		{Name: "read_slow_openings_total", Help: "Reads that found no opening terms ready.", Counter: true, Value: float64(counts.SlowOpenings)},
		{Name: "read_hedges_refused_total", Help: "Reads that a busy backup left to the primary.", Counter: true, Value: float64(counts.HedgesRefused)},
		{Name: "read_sealer_requests_total", Help: "Requests to sealers for readers.", Counter: true, Value: float64(counts.SealerRequests)},
	}
	if s.cfg.Metrics != nil {
		all = append(all, s.cfg.Metrics()...)
	}
	return all
}
