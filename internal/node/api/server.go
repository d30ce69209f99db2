// Package api serves a node's HTTP API: public reads, publishers' writes, and
// what monitoring needs. Package httpwire defines the requests and replies.
//
// One Server answers on both of a node's ports. Only the TLS port can show a
// client certificate, so only that one takes writes.
package api

import (
	"cmp"
	"crypto/x509"
	"maps"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/internal/sys/line"
	"github.com/shardroot/shardroot/internal/sys/memory"
	"github.com/shardroot/shardroot/internal/sys/openfiles"
	"github.com/shardroot/shardroot/verify"
)

// A Writer takes writes for the shards that this node leads.
type Writer interface {
	// Submit must not block. It calls decided at most once for each write, from any
	// goroutine, and may keep the writes.
	Submit(writes []wire.Write, decided func(i int, r wire.Result))
	// Appeal is Submit for a backup, which passes the writes on.
	Appeal(writes []wire.Write, decided func(i int, r wire.Result))
	// SubmitParts is Submit for valid parts of transactions.
	SubmitParts(parts []wire.Txn, decided func(i int, r wire.Result))
	// AppealParts is Appeal for those.
	AppealParts(parts []wire.Txn, decided func(i int, r wire.Result))
	// Credit returns its room for undecided writes, in bytes of wire.Write.Size.
	Credit() *pace.Credit
	// Rest returns how long writes may yet take to come and be answered no later, or zero.
	Rest() time.Duration
	// Leeway returns how much later the writes that are being answered could be, and still be in good time.
	Leeway() time.Duration
}

// Config is what a Server needs of its node.
type Config struct {
	Self     wire.Peer
	Reads    *reads.Service
	Writer   Writer
	Outcomes Outcomes
	// Replies, unless nil, is the memory for large replies.
	Replies *memory.Claim
	// RoundGap is how far apart the Writer's rests end, or zero.
	RoundGap time.Duration

	// The rest may be nil.
	Metrics func() []Metric              // the node's own figures for /metrics
	Revoked func(*x509.Certificate) bool // asked on every write request
	Stuck   func() bool                  // its disk is full or hangs
	// Reach returns what the leading sealer has said of the node's ports, or nil if nothing yet.
	Reach func() *wire.Reach
	// MustSign reports whether the certificate with this SHA-256 is refused unsigned writes.
	MustSign func(certificate wire.Hash) bool
	// Handover is shown a registry key that is said to end the node's root log. Its error is the reply.
	Handover func(key []byte) error
}

// A Server is the http.Handler of a node.
type Server struct {
	cfg         Config
	prover      Prover
	routes      map[string]*route
	keyRoute    *route
	keysRoute   *route
	rangeRoute  *route
	replyBytes  *memory.Claim
	publishers  publishers
	senders     *senders
	liveness    *liveness
	forwarder   *http.Client
	meters      *meters
	verifier    func() *verify.Verifier
	fingerprint func() string
	refreshing  atomic.Bool
	machine     machineWatch
}

// A handler writes a reply, or returns the error that is to be the reply.
type handler func(x *exchange) error

// A route holds the handlers of one path.
type route struct {
	get, post, change handler    // change serves PUT and DELETE
	proves            bool       // its reads wait for their share of the cores
	line              *line.Line // unless nil, its replies are large and are built in turns
	jsonOnly          bool
	meter             prometheus.Observer
}

// methods returns the value of an Allow field.
func (r *route) methods() (list string) {
	if r.get != nil {
		list += "GET, HEAD, "
	}
	if r.post != nil {
		list += "POST, "
	}
	if r.change != nil {
		list += "PUT, DELETE, "
	}
	return list + "OPTIONS"
}

// badMethod returns the refusal of r's method, and has the reply list those that are allowed.
func badMethod(w http.ResponseWriter, r *http.Request, allowed string) error {
	w.Header().Set("Allow", allowed)
	return httpwire.Errorf(httpwire.BadMethod, "%s does not take %.16q", r.URL.Path, r.Method)
}

// New returns a node's Server.
func New(cfg Config) *Server {
	s := newServer(cfg, cfg.Reads)
	s.senders, s.meters = newSenders(cfg), newMeters(s.metrics)
	s.publishers.time, s.publishers.revoked, s.publishers.mustSign = cfg.Reads.RegistryTime, cfg.Revoked, cfg.MustSign
	s.keyRoute.change = s.writeOne
	if cfg.Handover != nil {
		s.routes[httpwire.PathHandover] = &route{post: s.handover}
	}
	s.addRoutes(map[string]*route{
		httpwire.PathMap:      {get: inTurn(s.shardMap), line: line.New(routeTurns)},
		httpwire.PathStrips:   {get: s.strips},
		httpwire.PathStatus:   {get: inTurn(s.status), line: line.New(routeTurns), jsonOnly: true},
		httpwire.PathStats:    {get: s.stats, jsonOnly: true},
		httpwire.PathWrites:   {post: s.writeBatch},
		httpwire.PathTxns:     {post: s.writeBatch},
		httpwire.PathAppeals:  {post: s.writeBatch},
		httpwire.PathOutcomes: {post: s.inquire(line.New(slowInquiries)), line: line.New(routeTurns)},
		httpwire.PathStream:   {get: s.writeStream},
		pathCheckpoint:        {get: s.checkpoint},
		httpwire.PathTiles:    {get: inTurn(s.tile), line: line.New(routeTurns)},
		httpwire.PathReady:    {get: s.ready},
	})
	return s
}

// newServer returns a Server with the routes that need only a Prover. It lacks its meters, and a call of addRoutes.
func newServer(cfg Config, prover Prover) *Server {
	s := &Server{cfg: cfg, prover: prover, replyBytes: cmp.Or(cfg.Replies, memory.Fixed(defaultReplyBytes))}
	files := openfiles.Node()
	s.liveness, s.forwarder = newLiveness(files.Probes), newPeerClient(files.Forwards, forwardTimeout)
	s.verifier = sync.OnceValue(func() *verify.Verifier { return verify.NewVerifier(prover.RegistryKey()) })
	s.fingerprint = sync.OnceValue(func() string { return prover.RegistryKey().Fingerprint() })
	s.routes = map[string]*route{
		httpwire.PathKey:         {get: s.key, proves: true},
		httpwire.PathKeys:        {post: s.postKeys, proves: true},
		httpwire.PathRange:       {get: s.segment, proves: true},
		httpwire.PathRoot:        {get: s.root},
		httpwire.PathConsistency: {get: s.consistency},
		httpwire.PathStatement:   {get: s.statement},
		httpwire.PathAnnex:       {get: s.annex},
		httpwire.PathSteps:       {get: inTurn(s.stepsBack), line: line.New(routeTurns), jsonOnly: true},
		httpwire.PathRegistryKey: {get: s.registryKey},
		httpwire.PathCommitments: {get: s.commitments, proves: true, line: line.New(routeTurns)},
		httpwire.PathShard:       {get: s.shard, proves: true},
		httpwire.PathChanges:     {get: s.changes, proves: true},
		httpwire.PathDiff:        {post: s.diff, proves: true},
		httpwire.PathWatch:       {post: s.watch, proves: true},
		httpwire.PathPages:       {get: s.pages, proves: true, line: line.New(routeTurns)},
	}
	s.keyRoute, s.keysRoute, s.rangeRoute = s.routes[httpwire.PathKey], s.routes[httpwire.PathKeys], s.routes[httpwire.PathRange]
	return s
}

// addRoutes completes the routes, and gives each its meter.
func (s *Server) addRoutes(more map[string]*route) {
	maps.Copy(s.routes, more)
	for path, r := range s.routes {
		r.meter = s.meters.durations.WithLabelValues(path)
	}
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	route := s.routes[r.URL.Path]
	if route == nil && httpwire.IsTilePath(r.URL.Path) {
		route = s.routes[httpwire.PathTiles]
	}
	if route == nil {
		s.serveOther(w, r)
		return
	}
	if s.admit(route, w, r) {
		s.serveRoute(route, w, r)
	}
}

func (s *Server) serveRoute(route *route, w http.ResponseWriter, r *http.Request) {
	s.keepFresh()
	x := s.newExchange(w, r)
	began := time.Now()
	x.askedAt = began
	defer x.release()
	if r.URL.Path != httpwire.PathStream { // That owes an answer to each message.
		x.conn.Owe()
		defer x.conn.Answered()
	}
	if err := s.serve(route, x); err != nil {
		s.refuse(x, err)
	}
	route.meter.Observe(time.Since(began).Seconds())
}

func (s *Server) serve(route *route, x *exchange) error {
	var h handler
	switch x.r.Method {
	case http.MethodGet, http.MethodHead:
		h = route.get
	case http.MethodPost:
		h = route.post
	case http.MethodPut, http.MethodDelete:
		h = route.change
	case http.MethodOptions:
		h = preflight
	}
	if h == nil {
		return badMethod(x.w, x.r, route.methods())
	}
	if err := s.understand(route, x); err != nil {
		if x.publishing() && x.r.TLS != nil && len(x.r.TLS.PeerCertificates) > 0 {
			x.discardBody()
		}
		return err
	}
	x.line = route.line
	return h(x)
}

// understand parses the request, and refuses it unless all of it will be acted on.
func (s *Server) understand(route *route, x *exchange) error {
	if err := s.parseQuery(&x.q, x.r.Method, x.r.URL.Path, x.r.URL.RawQuery); err != nil {
		return err
	}
	switch {
	case x.q.Binary && (route.jsonOnly || x.r.Method == http.MethodPut || x.r.Method == http.MethodDelete):
		return httpwire.Errorf(httpwire.BadInput, "%s %s replies only in JSON", x.r.Method, x.r.URL.Path)
	case x.r.Header["If-Match"] != nil && x.r.URL.Path != httpwire.PathKey:
		return httpwire.Errorf(httpwire.BadInput, "If-Match is not supported here: only records have an ETag")
	}
	return x.checkHeaders()
}

// parseQuery fills q, unless the query is malformed or meant for another registry.
func (s *Server) parseQuery(q *httpwire.Query, method, path, raw string) error {
	if err := cmp.Or(httpwire.CheckParameters(method, path, raw), q.Parse(raw)); err != nil {
		return httpwire.Errorf(httpwire.BadInput, "%v", err)
	}
	if !strings.HasPrefix(s.fingerprint(), q.Registry) {
		return httpwire.Errorf(httpwire.WrongRegistry, "this node serves the registry %s", s.fingerprint())
	}
	return nil
}

// serveOther answers the paths that take no part in the limits.
func (s *Server) serveOther(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case httpwire.PathLive:
		live(w, r)
	case httpwire.PathMetrics:
		s.meters.handler.ServeHTTP(w, r)
	default:
		x := s.newExchange(w, r)
		defer x.release()
		s.refuse(x, httpwire.Errorf(httpwire.NotFound, "there is no such path"))
	}
}

// preflight lets pages from any origin read. It never offers PUT or DELETE, and
// no reply allows credentials.
func preflight(x *exchange) error {
	h := x.w.Header()
	h.Set("Access-Control-Allow-Methods", "GET, POST")
	h.Set("Access-Control-Allow-Headers", "Content-Type, If-Match, If-None-Match")
	h.Set("Access-Control-Max-Age", "86400")
	x.w.WriteHeader(http.StatusNoContent)
	return nil
}

// keepFresh finds out, off the reader's path, whether a node that has heard of
// no epoch for a while is the only one.
func (s *Server) keepFresh() {
	if s.cfg.Reads != nil && s.cfg.Reads.NeedsRefresh() && s.refreshing.CompareAndSwap(false, true) {
		go func() {
			defer s.refreshing.Store(false)
			s.cfg.Reads.Refresh()
		}()
	}
}
