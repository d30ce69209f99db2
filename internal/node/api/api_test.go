package api_test

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/conns"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/node/api"
	"github.com/shardroot/shardroot/internal/node/pace"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
	"github.com/shardroot/shardroot/internal/sys/memory"
	"github.com/shardroot/shardroot/internal/sys/sched"
)

// A site is a readstest.Cluster with both ports of each node served.
type site struct {
	*readstest.Cluster
	t             *testing.T
	authority     *pki.Authority
	public, write []*httptest.Server
	revoked       atomic.Bool
	outcomes      outcomes
	window        atomic.Int64 // of every node, unless zero

	mu     sync.Mutex
	taken  map[wire.Peer][]wire.Write
	parts  []wire.Txn                                    // that any node took
	decide func(w wire.Write, decided func(wire.Result)) // by default, seals at once
}

type writer struct {
	site *site
	node wire.Peer
}

func (writer) Rest() time.Duration   { return 0 }
func (writer) Leeway() time.Duration { return 0 }

func (w writer) Credit() *pace.Credit {
	return pace.NewCredit(func() int64 { return cmp.Or(w.site.window.Load(), 32<<20) })
}

func (w writer) Submit(writes []wire.Write, decided func(int, wire.Result)) {
	s := w.site
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken[w.node] = append(s.taken[w.node], writes...)
	for i, write := range writes {
		s.decide(write, func(r wire.Result) { decided(i, r) })
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newSite(t *testing.T) *site { return newGatedSite(t, nil) }

func newGatedSite(t *testing.T, gate *sched.Gate) *site {
	s := &site{Cluster: readstest.New(t, readstest.Options{Window: 9, Gate: gate}), t: t, taken: map[wire.Peer][]wire.Write{}}
	s.decide = func(w wire.Write, decided func(wire.Result)) {
		decided(wire.Result{Outcome: wire.Sealed, Epoch: s.Seal(w)})
	}
	pair, err := pki.NewAuthority()
	check(t, err)
	s.authority, err = pki.ParseAuthority(pair.PEM())
	check(t, err)
	for _, n := range s.Nodes {
		handler := api.New(api.Config{
			Self: n.ID, Reads: n.Reads, Writer: writer{s, n.ID}, Outcomes: &s.outcomes,
			Revoked: func(*x509.Certificate) bool { return s.revoked.Load() },
			Metrics: func() []api.Metric {
				return []api.Metric{{Name: "own_total", Help: "A test's.", Counter: true, Value: 7}}
			},
		})
		public, write := httptest.NewUnstartedServer(nil), httptest.NewUnstartedServer(nil)
		public.URL, write.URL = "http://"+public.Listener.Addr().String(), "https://"+write.Listener.Addr().String()
		config := s.credential(pki.PeerIdentity(n.ID)).ServerConfig(tls.RequestClientCert, n.Reads.RegistryTime)
		limits := conns.Limits{Connections: 4096, Memory: memory.Fixed(32 << 20)}
		go func() { _ = api.Serve(public.Listener, handler, slog.Default(), limits) }()
		go func() {
			_ = api.ServeTLS(write.Listener, config, new(pki.Revocations).Covers, handler, slog.Default(), limits)
		}()
		t.Cleanup(public.Close)
		t.Cleanup(write.Close)
		s.public, s.write = append(s.public, public), append(s.write, write)
		s.SetURLs(n, public.URL, write.URL)
	}
	s.Seal(readstest.Put("a/1", "one"), readstest.Put("a/2", "\xff"), readstest.Put("a/3", ""), readstest.Put("h", "aitch"))
	return s
}

func (s *site) credential(id pki.Identity) *pki.Credential {
	pair, err := s.authority.Issue(id, time.Hour, "127.0.0.1")
	check(s.t, err)
	credential, err := pki.NewCredential(s.authority.Certificate(), pair.PEM())
	check(s.t, err)
	return credential
}

// as returns a client that shows id's certificate.
func (s *site) as(id pki.Identity) *http.Client {
	transport := &http.Transport{TLSClientConfig: s.credential(id).ClientConfig(func(pki.Identity) bool { return true })}
	s.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// A reply is a response whose body has been read.
type reply struct {
	t      *testing.T
	status int
	header http.Header
	url    string // after redirects
	body   []byte
}

func (s *site) do(client *http.Client, method, url string, body []byte, headers ...string) reply {
	s.t.Helper()
	request, err := http.NewRequestWithContext(s.t.Context(), method, url, bytes.NewReader(body))
	check(s.t, err)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := client.Do(request)
	check(s.t, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	check(s.t, err)
	return reply{s.t, response.StatusCode, response.Header, response.Request.URL.String(), body}
}

// get asks the first node, which lacks the keys from "g" to "n".
func (s *site) get(path string) reply {
	s.t.Helper()
	return s.do(http.DefaultClient, http.MethodGet, s.public[0].URL+path, nil)
}

func (r reply) json(status int, into any) {
	r.t.Helper()
	if r.status != status {
		r.t.Fatalf("%s: got %d %s, want %d", r.url, r.status, r.body, status)
	}
	check(r.t, json.Unmarshal(r.body, into))
}

func (r reply) binary(into codec.Walker) {
	r.t.Helper()
	if r.status != http.StatusOK {
		r.t.Fatalf("%s: got %d %s", r.url, r.status, r.body)
	}
	check(r.t, codec.Decode(r.body, into))
}

func (r reply) refused(code httpwire.Code) (e httpwire.Error) {
	r.t.Helper()
	if r.json(code.HTTPStatus(), &e); e.Code != code || r.header.Get("Cache-Control") != "no-store" {
		r.t.Errorf("%s: got %v, cached %q; want %s", r.url, &e, r.header.Get("Cache-Control"), code)
	}
	return e
}
