package signing_test

import (
	"testing"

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
