package witness

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/verify"
)

// offerer returns what offers a checkpoint of size 5 to a witness that always has a conflict.
func offerer(t *testing.T, seenSize int) (offer func() error, offers *atomic.Int64) {
	setup, signer := committest.New(t, committest.Small()), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	key, err := verify.NewRegistryKey(setup.Params, setup.VerifyingKey, []ed25519.PublicKey{signer.Public().(ed25519.PublicKey)})
	if err != nil {
		t.Fatal(err)
	}
	offers = new(atomic.Int64)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		offers.Add(1)
		w.WriteHeader(http.StatusConflict)
		fmt.Fprintln(w, seenSize)
	}))
	t.Cleanup(server.Close)
	c, err := client.New(client.Config{RegistryKey: key.Bytes(), Seeds: []string{server.URL}}, client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	var known uint64
	return func() error {
		_, err := Endpoint{url: server.URL}.cosign(t.Context(), c, signer, &verify.SignedRoot{Checkpoint: verify.Checkpoint{Size: 5}}, &known, func() {})
		return err
	}, offers
}

func TestAWitnessThatNamesALongerLogIsAskedAgain(t *testing.T) {
	offer, offers := offerer(t, 1<<40)
	for want := int64(1); want <= 3; want++ {
		if err := offer(); err == nil || offers.Load() != want {
			t.Fatalf("got %v after %d offers, want an error after %d", err, offers.Load(), want)
		}
	}
}

func TestAConflictAtTheSameSizeIsAFork(t *testing.T) {
	offer, _ := offerer(t, 5)
	if err := offer(); err == nil || !strings.Contains(err.Error(), "forked") {
		t.Errorf("got %v, want word of a fork", err)
	}
}
