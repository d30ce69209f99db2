package client_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// cosign requires two witnesses, and returns their cosignatures of epoch 1.
func (f *fake) cosign() (cosignatures []verify.Cosignature) {
	newest := f.states[1].signed
	for _, name := range []string{"x.example", "y.example"} {
		public, private, _ := ed25519.GenerateKey(nil)
		key := append([]byte{4}, public...)
		sum := sha256.Sum256(append([]byte(name+"\n"), key...))
		text := append([]byte("cosignature/v1\ntime 0\n"), f.key.CheckpointText(newest.Checkpoint)...)
		cosignatures = append(cosignatures, verify.Cosignature{KeyHash: [4]byte(sum[:]), Bytes: [64]byte(ed25519.Sign(private, text))})
		f.config.Witnesses.Keys = append(f.config.Witnesses.Keys, fmt.Sprintf("%s+%x+%s", name, sum[:4], base64.StdEncoding.EncodeToString(key)))
	}
	return cosignatures
}

// addRelay lists a relay that has some cosignatures of epoch 1, once it has said so many times that they are coming.
func (f *fake) addRelay(refusals int64, cosignatures ...verify.Cosignature) {
	s := *f.states[1].signed
	s.Cosignatures = cosignatures
	var asked atomic.Int64
	f.listRelay(func(w http.ResponseWriter, _ *http.Request) {
		if asked.Add(1) > refusals {
			_, _ = w.Write(s.Bytes())
			return
		}
		w.WriteHeader(httpwire.FutureEpoch.HTTPStatus())
		_, _ = w.Write(must(json.Marshal(httpwire.Errorf(httpwire.FutureEpoch, "not yet"))))
	})
}

func (f *fake) addSilentRelay() {
	f.listRelay(func(http.ResponseWriter, *http.Request) { <-f.t.Context().Done() })
}

func (f *fake) listRelay(handler http.HandlerFunc) {
	relay := httptest.NewServer(handler)
	f.t.Cleanup(relay.Close)
	f.config.Witnesses.Relays = append(f.config.Witnesses.Relays, relay.URL)
}

func (f *fake) wantWitnessed(t *testing.T) {
	c := f.client(client.Options{})
	claim := must(c.Verifier().CheckReceipt(wantValue(t, c, "apple", "red").Receipt()))
	if err := f.config.Witnesses.Check(f.key, claim.Signed); err != nil {
		t.Error(err)
	}
}

func TestRelaysThatEachHaveOneWitnessServeTogether(t *testing.T) {
	f := newFake(t, fruit)
	cosignatures := f.cosign()
	for i := range cosignatures {
		// Each also has a false one of the other witness.
		f.addRelay(0, verify.Cosignature{KeyHash: cosignatures[1-i].KeyHash}, cosignatures[i])
	}
	f.wantWitnessed(t)
}

func TestASilentRelayHoldsUpNoOther(t *testing.T) {
	for name, list := range map[string]func(*fake, []verify.Cosignature){
		"first": func(f *fake, both []verify.Cosignature) { f.addSilentRelay(); f.addRelay(10, both...) },
		"last":  func(f *fake, both []verify.Cosignature) { f.addRelay(10, both...); f.addSilentRelay() },
		"beside two": func(f *fake, both []verify.Cosignature) {
			f.addRelay(0, both[0])
			f.addSilentRelay()
			f.addRelay(0, both[1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFake(t, fruit)
			list(f, f.cosign())
			f.wantWitnessed(t)
		})
	}
}
