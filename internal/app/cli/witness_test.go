package cli

import (
	"crypto/ed25519"
	"errors"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/crypto/rootlog/rootlogtest"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

func TestARelayTakesARootOfAnyAge(t *testing.T) {
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	setup, sealer := committest.New(t, committest.Small()), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	key, err := verify.NewRegistryKey(setup.Params, setup.VerifyingKey, []ed25519.PublicKey{sealer.Public().(ed25519.PublicKey)})
	header := verify.Header{Time: time.Now().Add(-time.Hour)}
	var log rootlogtest.Memory
	check(err, log.Add(header))
	head, headErr := rootlog.Head(1, log)
	signature, signErr := rootlog.Sign(key, sealer, head)
	root, err := rootlog.Assemble(key, header, head, []verify.Signature{signature}, log)
	check(headErr, signErr, err)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(codec.Append(nil, &httpwire.Answer{Head: httpwire.Head{SignedRoot: root.Bytes()}}))
	}))
	defer node.Close()
	path := filepath.Join(t.TempDir(), "reader.json")
	check(client.Config{RegistryKey: key.Bytes(), Seeds: []string{node.URL}}.Save(path))
	t.Setenv("SHARDROOT_CONFIG", path)

	c, err := new(app).connectUnwitnessed()
	check(err)
	defer c.Close()
	_, err = c.Root(t.Context())
	check(err)
}
