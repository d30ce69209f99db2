package client_test

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
	"github.com/shardroot/shardroot/verify"
)

// A fake is a registry of four honest nodes, until a test gives one a fault.
// Nodes 1 to 3 hold every shard, and node 1 leads them. Each message of
// writes seals an epoch.
type fake struct {
	t      testing.TB
	nodes  []*fakeNode // nodes[0] is node 1
	config client.Config

	mu sync.Mutex
	*history
	keeping
	deciding
	clock   func() time.Time
	shards  wire.Map
	records map[string]string
	applied int
	parts   []wire.Txn // that came to their primaries
}

type fakeNode struct {
	*fake
	id            wire.Peer
	reads, writes *httptest.Server
	lifetime      context.Context // of its streams
	end           context.CancelFunc

	// These are guarded by fake.mu.
	requests map[string]int // by path; a message of writes counts as PathWrites
	faults   faults
}

// faults say how a node misbehaves. The zero value is honest.
type faults struct {
	stall   string        // a path whose requests hang
	refuse  httpwire.Code // the answer to every read of keys
	lag     int           // epochs that it hides, ignoring min_epoch
	history *history      // served in place of the true one
	doctor  func(*httpwire.Answer)
	credit  uint64 // of its streams, unless zero
	toldMap uint64 // the version of the map that its streams name
	// intercept, unless nil, sees each read first, outside the lock. It may return a refusal.
	intercept func(*http.Request) *httpwire.Error
	// instead, unless nil, sees each request but those for streams before that, and reports whether it has answered.
	instead func(http.ResponseWriter, *http.Request) bool
	// noChanges refuses all proofs of changes and diffs.
	noChanges bool
	// mostMessageWrites, unless zero, is the most in a message that ever arrives whole.
	mostMessageWrites int
	// pass, unless nil, sends the body of each reply to a read, outside the lock.
	pass     func(w http.ResponseWriter, r *http.Request, body []byte)
	lieOfMap func(*wire.Map)
	// write, unless nil, replaces the results of a message. It calls apply to
	// act honestly, and the writes beyond its results time out. If it returns nil, the connection is cut.
	write func(writes []wire.Write, apply func() []wire.Result) []wire.Result
	// A decision that a script gives comes true, in the next epoch, unless the node lies.
	lies bool
	// refuseStream, unless empty, is the answer to every request for a stream.
	refuseStream httpwire.Code
	// These withhold all proofs of outcomes, or those of keys before idFence from an inquiry.
	provesNothing, lacksLowIDs bool
	// appeal, unless nil, gives the result of an appeal, in place of a refusal.
	appeal func(wire.Write) wire.Result
	// part, unless nil, gives the result of a part of a transaction, in place of sealed.
	part func(*wire.Txn) wire.Result
}

func newFake(t testing.TB, records map[string]string) *fake {
	f := &fake{t: t, history: newHistory(t), clock: time.Now, records: map[string]string{}}
	authority := pkitest.NewAuthority(t)
	publisher := string(authority.KeyPair(t, pki.Identity{Role: pki.Publisher, Name: "test"}).PEM())
	f.config = client.Config{RegistryKey: f.key.Bytes(), CA: string(authority.Certificate()), Certificate: publisher}
	for i := range 4 {
		n := &fakeNode{fake: f, id: wire.Node(i + 1), requests: map[string]int{}}
		n.lifetime, n.end = context.WithCancel(context.Background())
		n.reads, n.writes = httptest.NewServer(n), httptest.NewUnstartedServer(n)
		settings := authority.Credential(t, pki.PeerIdentity(n.id)).ServerConfig(tls.RequireAndVerifyClientCert, time.Now)
		n.writes.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return settings, nil }}
		n.writes.Config.ErrorLog = log.New(io.Discard, "", 0)
		n.writes.StartTLS()
		t.Cleanup(n.kill)
		f.nodes, f.config.Seeds = append(f.nodes, n), append(f.config.Seeds, n.reads.URL)
		f.shards.Peers = append(f.shards.Peers, wire.PeerInfo{ID: n.id, URL: n.reads.URL, WriteURL: n.writes.URL})
	}
	f.place([]wire.Peer{1, 2, 3}, "g", "p")
	f.put(nil)
	f.put(records)
	return f
}

func (n *fakeNode) kill() {
	n.end()
	for _, s := range []*httptest.Server{n.reads, n.writes} {
		s.Listener.Close()
		s.CloseClientConnections()
		s.Close()
	}
}

func (f *fake) client(options client.Options) *client.Client {
	c := must(client.New(f.config, options))
	f.t.Cleanup(c.Close)
	return c
}

// place cuts the key space at fences, and gives every shard to members.
func (f *fake) place(members []wire.Peer, fences ...string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.shards.Version++
	f.shards.Routes = nil
	lo := ""
	for i, hi := range append(fences, "") {
		f.shards.Routes = append(f.shards.Routes, wire.Route{Shard: uint32(i), Lo: []byte(lo), Hi: []byte(hi), Primary: members[0], Members: members})
		lo = hi
	}
}

// put seals an epoch with more records, and returns its number.
func (f *fake) put(records map[string]string) uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	for key, value := range records {
		f.records[key] = value
	}
	f.seal(f.t, verify.Header{Time: f.clock()}, f.shards.Routes, f.records)
	return uint64(len(f.states) - 1)
}

func (n *fakeNode) set(to faults) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.faults = to
}

func (f *fake) setAll(to faults) {
	for _, n := range f.nodes {
		n.set(to)
	}
}

func (n *fakeNode) count(path string) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.requests[path]
}

// await returns when done, called with the lock held, reports true.
func (f *fake) await(ctx context.Context, done func() bool) {
	for ticker := time.Tick(time.Millisecond); ctx.Err() == nil; <-ticker {
		f.mu.Lock()
		ok := done()
		f.mu.Unlock()
		if ok {
			return
		}
	}
}

func (n *fakeNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == httpwire.PathStream {
		n.mu.Lock()
		n.requests[httpwire.PathStream]++
		n.mu.Unlock()
		n.serveStream(w)
		return
	}
	n.mu.Lock()
	instead := n.faults.instead
	if n.mu.Unlock(); instead != nil && instead(w, r) {
		return
	}
	body, _ := io.ReadAll(r.Body)
	if r.URL.Path == httpwire.PathAppeals {
		n.serveAppeal(w, body)
		return
	}
	var q httpwire.Query
	if err := q.Parse(r.URL.RawQuery); err != nil {
		n.t.Errorf("%s: %v", r.URL, err)
	}
	n.mu.Lock()
	n.requests[r.URL.Path]++
	intercept := n.faults.intercept
	n.mu.Unlock()
	var intercepted *httpwire.Error
	if intercept != nil {
		intercepted = intercept(r)
	}
	if n.await(r.Context(), func() bool { return n.faults.stall != r.URL.Path }); r.Context().Err() != nil {
		return
	}
	n.mu.Lock()
	reply, refusal := n.read(r.URL.Path, &q, body)
	if refusal = cmp.Or(intercepted, refusal); refusal == nil {
		body = codec.Append(nil, reply)
	}
	pass := n.faults.pass
	n.mu.Unlock()
	switch {
	case refusal != nil:
		w.WriteHeader(refusal.Code.HTTPStatus())
		_, _ = w.Write(must(json.Marshal(refusal)))
	case pass != nil:
		pass(w, r, body)
	default:
		_, _ = w.Write(body)
	}
}

func (n *fakeNode) route(key []byte) wire.Route {
	return n.shards.Routes[slices.IndexFunc(n.shards.Routes, func(r wire.Route) bool { return page.Within(key, r.Lo, r.Hi) })]
}

func (n *fakeNode) read(path string, q *httpwire.Query, body []byte) (codec.Walker, *httpwire.Error) {
	h := n.history
	if n.faults.history != nil {
		h = n.faults.history
	}
	if !strings.HasPrefix(n.key.Fingerprint(), q.Registry) {
		return nil, httpwire.Errorf(httpwire.WrongRegistry, "another one")
	}
	switch path {
	case httpwire.PathMap:
		m := &httpwire.Map{Map: n.shards}
		if m.Routes = slices.Clone(m.Routes); n.faults.lieOfMap != nil {
			n.faults.lieOfMap(&m.Map)
		}
		return m, nil
	case httpwire.PathAnnex:
		if epoch := uint64(len(h.states) - 1 - n.faults.lag); epoch >= q.MinEpoch {
			return n.annexed(h, epoch), nil
		}
		return nil, httpwire.Errorf(httpwire.FutureEpoch, "not yet")
	case httpwire.PathStatement, httpwire.PathOutcomes:
		return n.readOutcomes(path, q, body)
	case httpwire.PathConsistency:
		return &httpwire.Consistency{Proof: h.consistency(q.OldSize, q.NewSize)}, nil
	}
	head := httpwire.Head{Epoch: uint64(len(h.states) - 1 - n.faults.lag), MapVersion: n.shards.Version}
	if q.Epoch.N > head.Epoch {
		return nil, httpwire.Errorf(httpwire.FutureEpoch, "not yet")
	} else if q.Epoch.Set {
		head = httpwire.Head{Epoch: q.Epoch.N}
	}
	s := h.states[head.Epoch]
	if newer := q.Have.Set && q.Have.N < head.Epoch; newer {
		head.SignedRoot, head.Consistency = s.signed.Bytes(), h.consistency(q.Have.N+1, head.Epoch+1)
	} else if q.Signed {
		head.SignedRoot = s.signed.Bytes()
	}
	answer := &httpwire.Answer{Head: head}
	route := n.route(slices.Concat(q.Key, q.Start))
	switch {
	case (path == httpwire.PathChanges || path == httpwire.PathDiff || path == httpwire.PathWatch) && n.faults.noChanges:
		return nil, httpwire.Errorf(httpwire.OutsideWindow, "no")
	case path == httpwire.PathRoot:
	case n.faults.refuse != "":
		return nil, httpwire.Errorf(n.faults.refuse, "no \x1b[31m")
	case path == httpwire.PathWatch:
		return h.survey(n.t, head, body), nil
	case !slices.Contains(route.Members, n.id):
		refusal := httpwire.Errorf(httpwire.NotHeld, "not here")
		refusal.Nodes = []httpwire.Node{httpwire.NodeOf(n.shards.Peers[route.Primary-1])}
		return nil, refusal
	case path == httpwire.PathKey:
		answer.Proof = s.prove(q.Key)
	case path == httpwire.PathRange:
		answer.Proof = s.segment(proof.Question{Start: q.Start, End: q.End, Limit: int(min(q.Limit, fakeSegmentRecords)), KeysOnly: q.KeysOnly})
	case path == httpwire.PathKeys && q.Shared:
		return h.parts(n.t, head, body), nil
	case path == httpwire.PathKeys:
		return h.answers(n.t, head, body), nil
	}
	if n.faults.doctor != nil && path != httpwire.PathRoot {
		n.faults.doctor(answer)
	}
	return answer, nil
}

// fakeSegmentRecords makes a shard take several segments.
const fakeSegmentRecords = 3

func (h *history) consistency(oldSize, newSize uint64) []tlog.Hash {
	proof, _ := rootlog.ProveConsistency(oldSize, newSize, h.log)
	return proof
}

// survey shows each span by a segment, as a node does that lacks the older epoch.
func (h *history) survey(t testing.TB, head httpwire.Head, body []byte) *httpwire.Survey {
	var asked httpwire.Watched
	if err := codec.Decode(body, &asked); err != nil {
		t.Error(err)
	}
	reply := &httpwire.Survey{Parts: httpwire.Parts{Head: head}, Newest: uint64(len(h.states) - 1)}
	for i, span := range asked.Spans {
		segment := h.states[head.Epoch].segment(proof.Question{Start: span.Start, End: span.End, KeysOnly: true})
		reply.Parts.Parts = append(reply.Parts.Parts, verify.Part{Indexes: []int{i}, Proof: segment})
	}
	return reply
}

func (h *history) answers(t testing.TB, head httpwire.Head, body []byte) *httpwire.Answers {
	var questions httpwire.Questions
	if err := codec.Decode(body, &questions); err != nil {
		t.Error(err)
	}
	answers := &httpwire.Answers{Head: head}
	for _, q := range questions.Items {
		if !q.Epoch.Set {
			q.Epoch.N = head.Epoch
		}
		answers.Items = append(answers.Items, httpwire.Item{Proof: h.states[q.Epoch.N].prove(q.Key)})
	}
	return answers
}

func (n *fakeNode) apply(writes []wire.Write) (results []wire.Result) {
	epoch := uint64(len(n.states))
	for _, w := range writes {
		result, repeated := n.results[chainOf(w.Key)][w.Fingerprint()]
		_, present := n.records[string(w.Key)]
		switch {
		case w.Validate() != nil || w.ID.Epoch >= epoch:
			n.t.Errorf("the client sent an invalid write: %+v", w)
		case n.route(w.Key).Primary != n.id:
			result = wire.Result{Outcome: wire.Refused, Reason: wire.NotPrimary}
		case repeated:
		case w.Proof.Group.Deadline < n.beat:
			result = refusal(wire.Expired)
		case w.Condition == wire.IfAbsent && present, isFence(w):
			result = n.decide(w.Key, w.Fingerprint(), refusal(wire.ConditionFailed))
		default:
			if n.records[string(w.Key)] = string(w.Value); w.Delete {
				delete(n.records, string(w.Key))
			}
			result, n.applied = n.decide(w.Key, w.Fingerprint(), wire.Result{Outcome: wire.Sealed}), n.applied+1
		}
		results = append(results, result)
	}
	n.sealDecided()
	return results
}
