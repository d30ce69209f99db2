package intake

import (
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/pki/pkitest"
	"github.com/shardroot/shardroot/internal/net/signing"
	"github.com/shardroot/shardroot/internal/node/peers"
)

func TestACheckedBatchKeepsNoProof(t *testing.T) {
	raw := codec.Append(nil, &wire.Batch{Seq: 1, Action: &wire.Requests{Writes: []wire.Write{{Key: []byte("k"), Value: []byte("v")}}}})
	arrivals := []Arrival{{From: &peers.Peer{ID: 2}, ProvenBatch: wire.ProvenBatch{
		Raw: raw, Proofs: wire.Pack([]wire.WriteProof{{Group: &wire.Group{Signer: new(wire.Signer)}}}),
	}}}
	checker, err := signing.NewChecker(pkitest.NewAuthority(t).KeyPair(t, pki.Identity{Role: pki.Publisher, Name: "a"}).Certificate, 20<<20)
	if err != nil {
		t.Fatal(err)
	}
	(&Signatures{checker: checker}).check(arrivals)
	if w := arrivals[0].Batch.Body.Writes()[0]; w.Proof.Group != nil {
		t.Errorf("got %+v, want a write without its proof", w)
	}
}
