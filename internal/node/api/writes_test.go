package api_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/node/api"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

var acme = pki.Identity{Role: pki.Publisher, Name: "acme"}

func TestPutAndDeleteReachThePrimary(t *testing.T) {
	s := newSite(t)
	client, url := s.as(acme), s.write[0].URL+"/v1/key?key=h"
	var put, deleted httpwire.WriteJSON
	value := strings.Repeat("v", wire.MaxValueBytes)
	s.do(client, http.MethodPut, url, []byte(value)).json(http.StatusOK, &put)
	var got httpwire.KeyJSON
	if s.get(fmt.Sprint("/v1/key?key=h&epoch=", put.Epoch)).json(http.StatusOK, &got); put.Outcome != "sealed" || *got.Value != value {
		t.Errorf("got %+v, then the value %.20q", put, *got.Value)
	}
	hash := strings.Repeat("ab", 32)
	s.do(client, http.MethodDelete, fmt.Sprintf("%s&if_value_hash=%s&id=%x", url, hash, put.ID), nil).json(http.StatusOK, &deleted)

	taken := s.taken[2]
	if len(s.taken) != 1 || len(taken) != 2 {
		t.Fatalf("the nodes took %v, want two writes on node 2", s.taken)
	}
	if w := taken[0]; w.Validate() != nil || w.ID.Epoch != 1 || w.ID.Nonce == [16]byte{} {
		t.Errorf("the server made %+v", w)
	}
	if w := taken[1]; w.ID != taken[0].ID || !w.Delete || w.Condition != wire.IfValueHash || fmt.Sprintf("%x", w.ValueHash) != hash {
		t.Errorf("the delete became %+v", w)
	}
}

func TestOnlySealedIsOK(t *testing.T) {
	s := newSite(t)
	client := s.as(acme)
	for status, result := range map[int]wire.Result{
		http.StatusConflict:           {Outcome: wire.Superseded, Epoch: 4},
		http.StatusPreconditionFailed: {Outcome: wire.Refused, Reason: wire.ConditionFailed, Epoch: 4},
		http.StatusServiceUnavailable: {Outcome: wire.Refused, Reason: wire.NoQuorum},
		http.StatusGatewayTimeout:     {Outcome: wire.Unknown, Reason: wire.TimedOut},
	} {
		s.mu.Lock()
		s.decide = func(_ wire.Write, decided func(wire.Result)) {
			if result.Outcome != wire.Unknown {
				decided(result)
			}
		}
		s.mu.Unlock()
		var got httpwire.WriteJSON
		s.do(client, http.MethodPut, s.write[0].URL+"/v1/key?key=a&if_absent=1&wait_ms=20", nil).json(status, &got)
		if got.Outcome != result.Outcome.String() || got.Reason != result.Reason.String() || got.Epoch != result.Epoch {
			t.Errorf("got %+v, want %+v", got, result)
		}
	}
}

func TestARefusedWriteNamesAWait(t *testing.T) {
	s := newSite(t)
	for _, reason := range []wire.Reason{wire.NoQuorum, wire.Overloaded} {
		s.mu.Lock()
		s.decide = func(_ wire.Write, decided func(wire.Result)) {
			decided(wire.Result{Outcome: wire.Refused, Reason: reason})
		}
		s.mu.Unlock()
		if got := s.do(s.as(acme), http.MethodPut, s.write[0].URL+"/v1/key?key=a", nil); got.header.Get("Retry-After") != "1" {
			t.Errorf("%v: got %d with %v", reason, got.status, got.header)
		}
	}
	starting := httptest.NewRecorder()
	api.WriteRefusal(starting, httpwire.Errorf(httpwire.Recovering, "starting"))
	if h := starting.Header(); h.Get("Retry-After") != "1" || h.Get("Cache-Control") != "no-store" {
		t.Errorf("a node that is starting sends %v", h)
	}
}

func batchOf(keys ...string) []byte {
	var batch httpwire.Writes
	for _, key := range keys {
		batch.Writes = append(batch.Writes, readstest.Put(key, "v"))
	}
	return bytes.Replace(codec.Append(nil, &batch), []byte("a/damaged"), []byte("a/dameged"), 1)
}

func TestBadWritesReachNoNode(t *testing.T) {
	s := newSite(t)
	client, one, many := s.as(acme), s.write[0].URL+"/v1/key?key=a", s.write[0].URL+"/v1/writes"
	s.do(http.DefaultClient, http.MethodPut, s.public[0].URL+"/v1/key?key=a", nil).refused(httpwire.Forbidden)
	for _, id := range []pki.Identity{pki.PeerIdentity(2), pki.PeerIdentity(wire.Sealer(1)), {Role: pki.Operator, Name: "root"}} {
		s.do(s.as(id), http.MethodPut, one, nil).refused(httpwire.Forbidden)
		s.do(s.as(id), http.MethodPost, many, batchOf("a")).refused(httpwire.Forbidden)
	}
	s.do(client, http.MethodPost, many, batchOf("a"), "Origin", "https://example.com").refused(httpwire.Forbidden)
	s.do(client, http.MethodPut, one, make([]byte, wire.MaxValueBytes+1)).refused(httpwire.TooLarge)
	s.do(client, http.MethodDelete, one, []byte("value")).refused(httpwire.BadInput)
	s.do(client, http.MethodPut, one+"&if_absnt=1", nil).refused(httpwire.BadInput)
	s.do(client, http.MethodPost, many, batchOf("a")[:9]).refused(httpwire.BadInput)
	s.do(client, http.MethodPost, many, batchOf()).refused(httpwire.BadInput)
	s.revoked.Store(true)
	s.do(client, http.MethodPut, one, nil).refused(httpwire.Forbidden)
	if len(s.taken) > 0 {
		t.Errorf("the nodes took %v", s.taken)
	}
}

// reasons reads frames until n writes are decided, and returns their reasons by index.
func reasons(t *testing.T, body io.Reader, n int) map[uint32]wire.Reason {
	t.Helper()
	got := map[uint32]wire.Reason{}
	for len(got) < n {
		frame, err := httpwire.ReadResults(body)
		check(t, err)
		for _, d := range frame.Decided {
			got[d.Index] = d.Reason
		}
	}
	return got
}

func TestPublishersLimits(t *testing.T) {
	s := newSite(t)
	limited := pki.Identity{Role: pki.Publisher, Name: "slow", Prefixes: [][]byte{[]byte("a/")}, WritesPerSecond: 1}
	r := s.do(s.as(limited), http.MethodPost, s.write[0].URL+"/v1/writes", batchOf("b/1", "a/1", "a/damaged", "a/2", "a/3"))
	got := reasons(t, bytes.NewReader(r.body), 5)
	for i, want := range []wire.Reason{wire.Forbidden, wire.NoReason, wire.BadInput, wire.NoReason, wire.RateLimited} {
		if got[uint32(i)] != want {
			t.Errorf("write %d: got %q, want %q", i, got[uint32(i)], want)
		}
	}
	if !slices.EqualFunc(s.taken[1], []string{"a/1", "a/2"}, func(w wire.Write, key string) bool { return string(w.Key) == key }) {
		t.Errorf("the node took %v", s.taken[1])
	}
}

func TestSlowWriteDelaysNoOther(t *testing.T) {
	s := newSite(t)
	slow := make(chan func(wire.Result), 1)
	s.decide = func(w wire.Write, decided func(wire.Result)) {
		if string(w.Key) == "slow" {
			slow <- decided
		} else {
			decided(wire.Result{Outcome: wire.Refused, Reason: wire.NotPrimary})
		}
	}
	response, err := s.as(acme).Post(s.write[0].URL+"/v1/writes", httpwire.TypeBinary, bytes.NewReader(batchOf("slow", "quick")))
	check(t, err)
	defer response.Body.Close()
	if got := reasons(t, response.Body, 1); got[1] != wire.NotPrimary {
		t.Errorf("the first frame has %v", got)
	}
	(<-slow)(wire.Result{Outcome: wire.Refused, Reason: wire.NoQuorum})
	if got := reasons(t, response.Body, 1); got[0] != wire.NoQuorum {
		t.Errorf("the second frame has %v", got)
	}
	if _, err := httpwire.ReadResults(response.Body); !errors.Is(err, io.EOF) {
		t.Errorf("after the last frame: got %v, want EOF", err)
	}
}

func TestACredentialOutlastsAStepOfTheClockButNoSuspension(t *testing.T) {
	s := newSite(t)
	url, client := s.write[0].URL+"/v1/key?key=a/4", s.as(pki.Identity{Role: pki.Publisher, Name: "acme"})
	s.Step(48 * time.Hour)
	if r := s.do(client, http.MethodPut, url, nil); r.status != http.StatusOK {
		t.Fatalf("after a step: got %d %s", r.status, r.body)
	}
	s.Step(-96 * time.Hour)
	s.Suspend(2 * time.Hour)
	s.do(client, http.MethodPut, url, nil).refused(httpwire.Forbidden)
}

// The node's own clock says 1970, and the machine's does not move.
func TestCredentialsExpireByTheRegistrysTime(t *testing.T) {
	s := newSite(t)
	url, client := s.write[0].URL+"/v1/key?key=a/4", s.as(pki.Identity{Role: pki.Publisher, Name: "acme"})
	s.Wait(59 * time.Minute)
	if r := s.do(client, http.MethodPut, url, nil); r.status != http.StatusOK {
		t.Fatalf("a minute before it expires: got %d %s", r.status, r.body)
	}
	s.Wait(61 * time.Minute)
	s.do(client, http.MethodPut, url, nil).refused(httpwire.Forbidden)
}
