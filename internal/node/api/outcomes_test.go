package api_test

import (
	"bytes"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/node/ids"
	"github.com/shardroot/shardroot/internal/node/reads/readstest"
)

// outcomes gives back what it was asked, in place of a proof. It lacks the keys from "g" to "n", and has "z" only on its disk.
type outcomes struct{}

func (*outcomes) Newest() (uint64, <-chan struct{}) { return 1, nil }

func (*outcomes) ProveDecided(items []httpwire.Inquired, epoch uint64) httpwire.Proven {
	return httpwire.Proven{Statement: []byte{byte(epoch)}, Proof: codec.Append(nil, new(echo(items)))}
}

// An echo is an Inquiry of any length, since one frame may decide more writes than a client may ask about.
type echo []httpwire.Inquired

func (e *echo) Walk(c *codec.C) { codec.List(c, (*[]httpwire.Inquired)(e)) }

func (o *outcomes) Inquire(items []httpwire.Inquired, slow func() error) (httpwire.Proven, error) {
	if key := string(items[0].Key); key >= "g" && key < "n" {
		return httpwire.Proven{}, ids.ErrNotHeld
	} else if key == "z" {
		if err := slow(); err != nil {
			return httpwire.Proven{}, err
		}
	}
	return o.ProveDecided(items, 1), nil
}

func inquired(w wire.Write) httpwire.Inquired {
	return httpwire.Inquired{Key: w.Key, IDEpoch: w.ID.Epoch, Fingerprint: w.Fingerprint()}
}

// decideByKey seals each write at once in epoch 7, but for "a/failed" and "a/busy". It spoils the write, as a node may.
func (s *site) decideByKey() {
	s.decide = func(w wire.Write, decided func(wire.Result)) {
		result := map[string]wire.Result{
			"a/failed": {Outcome: wire.Refused, Reason: wire.ConditionFailed, Epoch: 6}, "a/busy": {Outcome: wire.Refused, Reason: wire.Overloaded},
		}[string(w.Key)]
		if clear(w.Key); result == (wire.Result{}) {
			result = sealed
		}
		decided(result)
	}
}

var anyPublisher = pki.Identity{Role: pki.Publisher, Name: "acme"}

func TestOnlyWhatACutHasDecidedIsProvenAndOnlyOnRequest(t *testing.T) {
	s := newSite(t)
	s.decideByKey()
	writes := []wire.Write{readstest.Put("a/1", "v"), readstest.Put("a/busy", "v"), readstest.Put("a/failed", "v")}
	body := codec.Append(nil, &httpwire.Writes{Writes: writes})
	want := new(outcomes).ProveDecided([]httpwire.Inquired{inquired(writes[0]), inquired(writes[2])}, 7)

	r := s.do(s.as(anyPublisher), http.MethodPost, s.write[0].URL+httpwire.PathWrites+"?proof=1", body)
	if got, err := httpwire.ReadProvenResults(bytes.NewReader(r.body)); err != nil || len(got.Decided) != 3 || !reflect.DeepEqual(got.Proven, want) {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
	r = s.do(s.as(anyPublisher), http.MethodPost, s.write[0].URL+httpwire.PathWrites, body)
	if got, err := httpwire.ReadResults(bytes.NewReader(r.body)); err != nil || len(got.Decided) != 3 {
		t.Errorf("without proofs: got %+v, %v", got, err)
	}
}

func TestAStreamsProofComesNoLaterThanTheResultsThatItCovers(t *testing.T) {
	s := newSite(t)
	s.decideByKey()
	st := s.upgrade(anyPublisher, httpwire.ProvenStreamProtocol)
	const messages, each = 6, 700 // That takes several frames.
	var sent [messages][]wire.Write
	for m := range sent {
		for i := range each {
			sent[m] = append(sent[m], readstest.Put(fmt.Sprint("a/", m, "/", i), "v"))
		}
		_, err := st.Write(httpwire.AppendFrame(nil, &httpwire.Writes{Writes: sent[m]}))
		check(t, err)
	}
	var proven echo
	for left := messages * each; left > 0; {
		var frame httpwire.ProvenProgress
		if check(t, httpwire.ReadFrame(st.in, httpwire.MaxProvenProgressBytes, &frame)); frame.Proof != nil {
			proven = nil
			check(t, codec.Decode(frame.Proof, &proven))
		}
		for _, run := range frame.Runs {
			for _, w := range sent[run.Message][run.First:][:run.Count] {
				want := inquired(w)
				if left--; !slices.ContainsFunc(proven, func(q httpwire.Inquired) bool { return q.Fingerprint == want.Fingerprint && bytes.Equal(q.Key, w.Key) }) {
					t.Fatalf("the newest proof lacks %s", w.Key)
				}
			}
		}
	}
}

func TestAnyoneMayInquire(t *testing.T) {
	s := newSite(t)
	ask := func(query string, keys ...string) reply {
		var inquiry httpwire.Inquiry
		for _, key := range keys {
			inquiry.Items = append(inquiry.Items, httpwire.Inquired{Key: []byte(key)})
		}
		return s.do(http.DefaultClient, http.MethodPost, s.public[0].URL+httpwire.PathOutcomes+query, codec.Append(nil, &inquiry))
	}
	for _, key := range []string{"a", "z"} {
		var got httpwire.Proven
		if ask("?min_epoch=1", key).binary(&got); !reflect.DeepEqual(got, new(outcomes).ProveDecided([]httpwire.Inquired{{Key: []byte(key)}}, 1)) {
			t.Errorf("%s: got %+v", key, got)
		}
	}
	if got := ask("?local=1", "h").refused(httpwire.NotHeld); len(got.Nodes) == 0 {
		t.Error("the refusal names no member")
	}
	ask("?min_epoch=999", "a").refused(httpwire.FutureEpoch)
	ask("").refused(httpwire.BadInput)
	ask("", "a", "").refused(httpwire.BadInput)
	ask("", slices.Repeat([]string{"a"}, httpwire.MaxInquired+1)...).refused(httpwire.BadInput)
}
