package client_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// addWitness requires a witness, and returns what has it cosign the log that ends with an epoch.
func (f *fake) addWitness(name string) func(epoch uint64) verify.Cosignature {
	public, private, _ := ed25519.GenerateKey(nil)
	key := append([]byte{4}, public...)
	sum := sha256.Sum256(append([]byte(name+"\n"), key...))
	f.config.Witnesses.Keys = append(f.config.Witnesses.Keys, fmt.Sprintf("%s+%x+%s", name, sum[:4], base64.StdEncoding.EncodeToString(key)))
	return func(epoch uint64) verify.Cosignature {
		text := append([]byte("cosignature/v1\ntime 0\n"), f.key.CheckpointText(f.signed(epoch).Checkpoint)...)
		return verify.Cosignature{KeyHash: [4]byte(sum[:]), Bytes: [64]byte(ed25519.Sign(private, text))}
	}
}

func (f *fake) signed(epoch uint64) verify.SignedRoot {
	f.mu.Lock()
	defer f.mu.Unlock()
	return *f.states[epoch].signed
}

// cosign requires two witnesses, and returns their cosignatures of epoch 1.
func (f *fake) cosign() []verify.Cosignature {
	return []verify.Cosignature{f.addWitness("x.example")(1), f.addWitness("y.example")(1)}
}

// serveRelay lists a relay that answers with the epoch that choose gives, cosigned by one witness, or with its refusal.
func (f *fake) serveRelay(cosign func(uint64) verify.Cosignature, choose func(httpwire.CosignedRequest) (uint64, httpwire.Code)) {
	f.listRelay(func(w http.ResponseWriter, r *http.Request) {
		var asked httpwire.CosignedRequest
		if body, err := io.ReadAll(r.Body); err != nil || codec.Decode(body, &asked) != nil {
			return
		}
		epoch, code := choose(asked)
		if code != "" {
			refuseAsRelay(w, code)
			return
		}
		s := f.signed(epoch)
		s.Cosignatures = []verify.Cosignature{cosign(epoch)}
		_, _ = w.Write(s.Bytes())
	})
}

func refuseAsRelay(w http.ResponseWriter, code httpwire.Code) {
	w.WriteHeader(code.HTTPStatus())
	_, _ = w.Write(must(json.Marshal(httpwire.Errorf(code, "not yet"))))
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
		refuseAsRelay(w, httpwire.FutureEpoch)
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

func TestARelayWhoseWitnessFailedIsAskedAgainBesideASilentOne(t *testing.T) {
	f := newFake(t, fruit)
	var asked atomic.Int64
	f.serveRelay(f.addWitness("x.example"), func(httpwire.CosignedRequest) (uint64, httpwire.Code) {
		if asked.Add(1) <= 5 {
			return 0, httpwire.Unavailable
		}
		return 1, ""
	})
	f.addSilentRelay()
	f.wantWitnessed(t)
}

func TestRelaysAreSearchedForACheckpointThatAllHave(t *testing.T) {
	f := newFake(t, fruit)
	for range 9 {
		f.put(nil)
	}
	for name, epochs := range map[string][]uint64{"x.example": {1, 3, 5, 7, 9, 10}, "y.example": {2, 4, 6, 8, 9}} {
		f.serveRelay(f.addWitness(name), func(asked httpwire.CosignedRequest) (uint64, httpwire.Code) {
			if i := slices.IndexFunc(epochs, func(e uint64) bool { return e+1 >= asked.MinSize }); i >= 0 && asked.Need == 1 {
				return epochs[i], ""
			}
			return 0, httpwire.Unavailable
		})
	}
	if _, err := f.client(client.Options{}).Get(t.Context(), []byte("apple"), client.AtEpoch(1)); err != nil {
		t.Error(err)
	}
}

func TestFirstReadsShareOneWitnessedRoot(t *testing.T) {
	f := newFake(t, fruit)
	var asked atomic.Int64
	f.serveRelay(f.addWitness("x.example"), func(httpwire.CosignedRequest) (uint64, httpwire.Code) {
		asked.Add(1)
		time.Sleep(100 * time.Millisecond)
		return 1, ""
	})
	c := f.client(client.Options{})
	var reads sync.WaitGroup
	for range 100 {
		reads.Go(func() {
			if _, err := c.Get(t.Context(), []byte("apple")); err != nil {
				t.Error(err)
			}
		})
	}
	if reads.Wait(); asked.Load() > int64(len(f.nodes)) {
		t.Errorf("the relay was asked %d times, want at most once for each node", asked.Load())
	}
}

func TestAFarReaderAsksAgainForAllCosignatures(t *testing.T) {
	f := newFake(t, fruit)
	fast, slow := f.addWitness("x.example"), f.addWitness("y.example")
	var caughtUp atomic.Bool
	f.listRelay(func(w http.ResponseWriter, r *http.Request) {
		var asked httpwire.CosignedRequest
		if body, err := io.ReadAll(r.Body); err != nil || codec.Decode(body, &asked) != nil {
			return
		}
		epoch := asked.MinSize - 1
		s := f.signed(epoch)
		switch s.Cosignatures = []verify.Cosignature{fast(epoch)}; {
		case asked.Need == 1:
			time.Sleep(200 * time.Millisecond)
			caughtUp.Store(f.put(nil) > 3) // An epoch passes in each round trip.
		case caughtUp.Load():
			s.Cosignatures = append(s.Cosignatures, slow(epoch))
		default:
			refuseAsRelay(w, httpwire.FutureEpoch)
			return
		}
		_, _ = w.Write(s.Bytes())
	})
	f.addSilentRelay()
	f.config.Seeds = f.config.Seeds[:1]
	if _, err := f.client(client.Options{}).Root(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestAFastWitnessHidesNoSlowOne(t *testing.T) {
	f := newFake(t, fruit)
	newest := f.put(nil)
	fast, slow := f.addWitness("x.example"), f.addWitness("y.example")
	f.addRelay(0, f.addWitness("z.example")(1))
	f.listRelay(func(w http.ResponseWriter, r *http.Request) {
		var asked httpwire.CosignedRequest
		if body, err := io.ReadAll(r.Body); err != nil || codec.Decode(body, &asked) != nil || asked.Need > 1 || asked.MinSize > newest+1 {
			refuseAsRelay(w, httpwire.FutureEpoch)
			return
		}
		s := f.signed(1)
		if s.Cosignatures = []verify.Cosignature{fast(1), slow(1)}; slices.Contains(asked.KeyHashes, fast(1).KeyHash) {
			s = f.signed(newest)
			s.Cosignatures = []verify.Cosignature{fast(newest)}
		}
		_, _ = w.Write(s.Bytes())
	})
	if _, err := f.client(client.Options{}).Get(t.Context(), []byte("apple"), client.AtEpoch(1)); err != nil {
		t.Error(err)
	}
}
