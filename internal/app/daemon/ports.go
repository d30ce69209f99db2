package daemon

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/net/http1/server"
	"github.com/shardroot/shardroot/internal/node/api"
	"github.com/shardroot/shardroot/internal/sys/memory"
	"github.com/shardroot/shardroot/internal/sys/openfiles"
	"github.com/shardroot/shardroot/internal/sys/sched"
)

// maxProfilers is how many connections the port for profiles takes.
const maxProfilers = 8

// ports are a process's listeners. Those that it does not have are nil.
type ports struct{ peers, public, publishers, profile net.Listener }

// listen takes every port before the disk is touched, so that a busy one fails at once.
func (p *process) listen() (ports, error) {
	var l ports
	addrs := map[*net.Listener]string{
		&l.peers:      p.Self.Addr,
		&l.public:     strings.TrimPrefix(p.Self.URL, "http://"),
		&l.publishers: strings.TrimPrefix(p.Self.WriteURL, "https://"),
	}
	for listener, addr := range addrs {
		if addr == "" {
			continue
		}
		var err error
		if *listener, err = p.listenAt(addr); err != nil {
			return l, err
		}
	}
	var err error
	if p.ProfilePort != 0 {
		l.profile, err = net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(p.ProfilePort)))
	}
	return l, err
}

// listenAt listens on the port of one of the process's addresses.
func (p *process) listenAt(addr string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	if p.Bind != "" || !IsLoopback(host) {
		host = p.Bind
	}
	l, err := net.Listen("tcp", net.JoinHostPort(host, port))
	if err != nil {
		return nil, fmt.Errorf("%v: %w", p.Self.ID, err)
	}
	return l, nil
}

func (p *process) serveHTTP(l ports, site http.Handler) {
	files := openfiles.Of(p.Self.ID.IsSealer())
	limits := conns.Limits{Connections: files.PublicPort, Memory: p.claims.readPort}
	go func() { p.env.Fail(api.Serve(l.public, site, p.Log, limits)) }()
	if l.publishers != nil {
		config := p.credential.ServerConfig(tls.RequestClientCert, p.gate.registryTime)
		limits := conns.Limits{Connections: files.PublisherPort, Memory: p.claims.writePort}
		go func() { p.env.Fail(api.ServeTLS(l.publishers, config, p.gate.isRevoked, site, p.Log, limits)) }()
	}
	if l.profile != nil {
		mux := http.NewServeMux()
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
		limits := conns.Limits{Connections: maxProfilers, Memory: memory.Fixed(limits.Memory.Most())}
		go func() { p.env.Fail(api.Serve(l.profile, mux, p.Log, limits)) }()
	}
}

// A lateHandler refuses requests until it is given the handler for them, so
// that a client tries another node while this one opens its disk.
type lateHandler struct {
	atomic.Pointer[http.Handler]
	shutOut func() error // comes before any other reason not to be ready
}

func (h *lateHandler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == httpwire.PathReady || h.Load() == nil && r.URL.Path != httpwire.PathLive {
		if err := h.shutOut(); err != nil {
			if errors.Is(err, ErrFullStop) {
				w.Header().Set(headerFullStop, "1")
			}
			api.WriteRefusal(w, httpwire.Errorf(httpwire.Recovering, "%v", err))
			return
		}
	}
	if handler := h.Load(); handler != nil {
		(*handler).ServeHTTP(w, r)
	} else if r.URL.Path != httpwire.PathLive {
		api.WriteRefusal(w, httpwire.Errorf(httpwire.Recovering, "%v", errStarting))
	}
}

// shortcut returns the handler's, or nil.
func (h *lateHandler) shortcut() (s server.Shortcut) {
	if handler := h.Load(); handler != nil {
		s, _ = (*handler).(server.Shortcut)
	}
	return s
}

// ServeShort implements server.Shortcut.
func (h *lateHandler) ServeShort(r *server.ShortRequest) {
	if s := h.shortcut(); s != nil {
		s.ServeShort(r)
	}
}

// ServeRound implements server.Shortcut. Nothing is gathered before ServeShort has asked for it.
func (h *lateHandler) ServeRound(requests []*server.ShortRequest, haste server.Haste) {
	h.shortcut().ServeRound(requests, haste)
}

// Cores implements server.Shortcut.
func (h *lateHandler) Cores() int {
	if s := h.shortcut(); s != nil {
		return s.Cores()
	}
	return 1
}

// Gate implements server.Shortcut.
func (h *lateHandler) Gate() *sched.Gate {
	if s := h.shortcut(); s != nil {
		return s.Gate()
	}
	return nil
}

// A nodeSite is a node's API behind its status page, with the API's shortcut.
type nodeSite struct {
	http.Handler
	server.Shortcut
}

// metrics returns the figures that every process has.
func (p *process) metrics() []api.Metric {
	stats := &p.env.Stats
	return append(p.claims.metrics(), []api.Metric{
		{Name: "build_info", Help: "Always 1; its labels describe the program.", Value: 1, Labels: map[string]string{
			"version": release.Name(), "oldest_format": fmt.Sprint(release.Oldest), "newest_format": fmt.Sprint(release.Newest),
		}},
		{Name: "format", Help: "The format in which the process writes its files and messages.", Value: float64(release.InUse())},
		{Name: "memory_budget_bytes", Help: "The process's memory budget.", Value: float64(p.MemoryBytes)},
		{Name: "peer_connections", Help: "Open connections to nodes and sealers.", Value: float64(stats.Connections.Load())},
		{Name: "peer_sent_bytes_total", Help: "Bytes of messages queued for nodes and sealers.", Counter: true, Value: float64(stats.SentBytes.Load())},
		{Name: "peer_received_bytes_total", Help: "Bytes of messages from nodes and sealers.", Counter: true, Value: float64(stats.ReceivedBytes.Load())},
		{Name: "peer_dropped_messages_total", Help: "Messages that found no room in a queue, or no address.", Counter: true, Value: float64(stats.Dropped.Load())},
	}...)
}

// IsLoopback reports whether a host is this machine by its very name.
func IsLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }
