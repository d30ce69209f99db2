package client

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment/committest"
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/crypto/rootlog/rootlogtest"
	"github.com/shardroot/shardroot/verify"
)

func TestARootsCheckIsSharedOnlyForTheSameKeyAndBytes(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	setup, sealer := committest.New(t, committest.Small()), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	key, err := verify.NewRegistryKey(setup.Params, setup.VerifyingKey, []ed25519.PublicKey{sealer.Public().(ed25519.PublicKey)})
	check(err)
	stranger, _, err := ed25519.GenerateKey(nil)
	check(err)
	otherKey, err := verify.NewRegistryKey(setup.Params, setup.VerifyingKey, []ed25519.PublicKey{stranger})
	check(err)
	var log rootlogtest.Memory
	header := verify.Header{Time: time.UnixMilli(1)}
	check(log.Add(header))
	head, err := rootlog.Head(1, log)
	check(err)
	signature, err := rootlog.Sign(key, sealer, head)
	check(err)
	signed, err := rootlog.Assemble(key, header, head, []verify.Signature{signature}, log)
	check(err)

	var checks checkedRoots
	for range 3 {
		got, err := checks.check(key, signed.Bytes())
		if check(err); got.Signatures[0] != signature {
			t.Fatal("a caller's change reached the next caller")
		}
		got.Signatures[0].Bytes[0]++
		if _, err := checks.check(key, got.Bytes()); err == nil {
			t.Error("a false signature passed")
		}
		if _, err := checks.check(otherKey, signed.Bytes()); err == nil {
			t.Error("the root passed under other sealers")
		}
	}
	if checks.oldest != 3 {
		t.Errorf("got %d checks, want 3", checks.oldest)
	}
}
