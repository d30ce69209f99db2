package client_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/verify"
)

func TestRelaysThatEachHaveOneWitnessServeTogether(t *testing.T) {
	f := newFake(t, fruit)
	newest := f.states[1].signed
	var cosignatures []verify.Cosignature
	for _, name := range []string{"x.example", "y.example"} {
		public, private, _ := ed25519.GenerateKey(nil)
		key := append([]byte{4}, public...)
		sum := sha256.Sum256(append([]byte(name+"\n"), key...))
		text := append([]byte("cosignature/v1\ntime 0\n"), f.key.CheckpointText(newest.Checkpoint)...)
		cosignatures = append(cosignatures, verify.Cosignature{KeyHash: [4]byte(sum[:]), Bytes: [64]byte(ed25519.Sign(private, text))})
		f.config.Witnesses.Keys = append(f.config.Witnesses.Keys, fmt.Sprintf("%s+%x+%s", name, sum[:4], base64.StdEncoding.EncodeToString(key)))
	}
	for i := range cosignatures {
		// Each also has a false one of the other witness.
		s := *newest
		s.Cosignatures = []verify.Cosignature{{KeyHash: cosignatures[1-i].KeyHash}, cosignatures[i]}
		relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(s.Bytes()) }))
		t.Cleanup(relay.Close)
		f.config.Witnesses.Relays = append(f.config.Witnesses.Relays, relay.URL)
	}
	c := f.client(client.Options{})
	claim := must(c.Verifier().CheckReceipt(wantValue(t, c, "apple", "red").Receipt()))
	if err := f.config.Witnesses.Check(f.key, claim.Signed); err != nil {
		t.Error(err)
	}
}
