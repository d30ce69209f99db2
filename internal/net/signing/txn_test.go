package signing_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"os"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/signing"
	"github.com/shardroot/shardroot/internal/net/signing/signingtest"
)

func TestEveryPartOfATransactionGetsTheSameVerdict(t *testing.T) {
	checker := newChecker(t, signingtest.Authority())
	put := func(key string, c wire.Condition) wire.Op {
		return wire.Op{Key: []byte(key), Value: []byte("v"), Condition: c}
	}
	check := wire.Op{Kind: wire.OpCheck, Key: []byte("zeta"), Condition: wire.IfAbsent}
	unsigned := func(x *wire.Txn) { x.Proof = signing.Unsigned(x.Proof.Group.Signer.Certificate) }
	for _, c := range []struct {
		name, publisher string
		second          wire.Op
		change          func(*wire.Txn)
		want            bool
	}{
		{"allowed", signingtest.All, put("zeta", wire.Always), nil, true},
		{"a check of another's key", signingtest.Acme, check, nil, true},
		{"a write of another's key", signingtest.Acme, put("zeta", wire.Always), nil, false},
		{"new records", signingtest.Creator, put("zeta", wire.IfAbsent), nil, true},
		{"an overwrite by a creator", signingtest.Creator, put("zeta", wire.Always), nil, false},
		{"unsigned", signingtest.All, check, unsigned, false},
		{"half", signingtest.All, check, func(x *wire.Txn) { x.Ops = x.Ops[:1] }, false},
		{"another value", signingtest.All, check, func(x *wire.Txn) { x.Ops[0].Value = nil }, false},
	} {
		x := &wire.Txn{Ops: []wire.Op{put("acme/a", wire.IfAbsent), c.second}}
		signingtest.Signer(t, c.publisher).SignTxns([]*wire.Txn{{}, x, {}})
		if c.change != nil {
			c.change(x)
		}
		parts := []*wire.Txn{x, new(x.Part(nil, []byte("m"))), new(x.Part([]byte("m"), nil))}
		for i, p := range checker.CheckTxns(parts) {
			if got := p != nil; got != c.want {
				t.Errorf("%s, part %d: got %v, want %v", c.name, i, got, c.want)
			}
		}
	}
}

const txnVectorPath = "../../../testdata/vectors/writes/txn.json"

// TestTheVectorOfATransaction keeps the file that docs/signed-writes.md describes. Its publisher is that of signed.json.
func TestTheVectorOfATransaction(t *testing.T) {
	x := &wire.Txn{ID: wire.RequestID{Epoch: 300, Nonce: [16]byte{1, 15: 2}}, Ops: []wire.Op{
		{Kind: wire.OpPut, Key: []byte("acme/a"), Value: []byte("one"), Condition: wire.IfAbsent},
		{Kind: wire.OpDelete, Key: []byte("acme/b")},
		{Kind: wire.OpPut, Key: []byte("acme/m")},
		{Kind: wire.OpCheck, Key: []byte("zeta"), Condition: wire.IfValueHash, ValueHash: sha256.Sum256([]byte("old"))},
	}}
	signingtest.Signer(t, signingtest.Acme).SignTxnGroup([]*wire.Txn{x}, sampleSalt)
	var operations []map[string]any
	for _, o := range x.Ops {
		operations = append(operations, map[string]any{
			"kind": o.Kind, "condition": o.Condition, "if_value_hash": o.ValueHash, "key": hex(o.Key), "value": hex(o.Value),
		})
	}
	made, err := json.MarshalIndent(map[string]any{
		"epoch": x.ID.Epoch, "nonce": hex(x.ID.Nonce[:]), "operations": operations, "digest": x.Digest(),
		"salt": hex(sampleSalt[:]), "signature": hex(x.Proof.Group.Signature[:]),
		"request": hex(codec.Append(nil, &httpwire.Writes{Parts: []wire.Txn{x.Part(nil, []byte("acme/c")), x.Part([]byte("acme/c"), nil)}})),
	}, "", " ")
	must(t, err)
	if made = append(made, '\n'); *update {
		must(t, os.WriteFile(txnVectorPath, made, 0o644))
	}
	if kept, err := os.ReadFile(txnVectorPath); err != nil || !bytes.Equal(kept, made) {
		t.Errorf("%s is not what the code makes today (%v); if that is meant, run this test with -update", txnVectorPath, err)
	}
}
