package signing_test

import (
	"bytes"
	"encoding/json"
	"os"
	"testing"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/signing"
	"github.com/shardroot/shardroot/internal/net/signing/signingtest"
)

const deadlineVectorPath = "../../../testdata/vectors/writes/deadlines.json"

const sampleDeadline = 290

// boundWrites returns sampleWrites with ids of the signer's own.
func boundWrites(signer *signing.Signer, n int) []*wire.Write {
	writes := sampleWrites(n)
	for i, w := range writes {
		w.ID = signer.NewID(w.ID.Epoch, [8]byte{byte(n), 7: byte(i)})
	}
	return writes
}

func TestOnlyItsOwnerSignsABoundIDAndOnlyWithADeadline(t *testing.T) {
	owner, other := signingtest.Signer(t, signingtest.Acme), signingtest.Signer(t, signingtest.All)
	for name, test := range map[string]struct {
		change   func(w []*wire.Write)
		accepted bool
	}{
		"as it was signed":   {func([]*wire.Write) {}, true},
		"signed again":       {func(w []*wire.Write) { owner.SignUntil(sampleDeadline+9, w) }, true},
		"a later deadline":   {func(w []*wire.Write) { w[0].Proof.Group.Deadline++ }, false},
		"no deadline":        {func(w []*wire.Write) { w[0].Proof.Group.Deadline = 0 }, false},
		"signed without one": {owner.Sign, false},
		"signed by another":  {func(w []*wire.Write) { other.SignUntil(sampleDeadline, w) }, false},
		"called unbound":     {func(w []*wire.Write) { w[0].ID.Bound = false }, false},
		"called unsigned": {func(w []*wire.Write) {
			w[0].Proof.Group.Signer = &wire.Signer{Certificate: w[0].Proof.Group.Signer.Certificate, Key: w[0].Proof.Group.Signer.Key}
		}, false},
	} {
		writes := boundWrites(owner, 3)
		owner.SignUntil(sampleDeadline, writes)
		test.change(writes)
		sent, err := decode(encode(writes[:1]))
		must(t, err)
		if got := newChecker(t, signingtest.Authority()).Check(sent)[0] != nil; got != test.accepted {
			t.Errorf("%s: accepted %v, want %v", name, got, test.accepted)
		}
	}
	// So the same bytes from another publisher are another write, whose outcome says nothing of this one.
	w := *boundWrites(owner, 1)[0]
	copied := w
	if copied.ID.Bound = false; copied.Fingerprint() == w.Fingerprint() {
		t.Error("an id that is not bound gives the same fingerprint")
	}
}

// TestTheVectorsOfDeadlines keeps the file that testdata/vectors/README.md describes. Its publisher is that of signed.json.
func TestTheVectorsOfDeadlines(t *testing.T) {
	signer := signingtest.Signer(t, signingtest.Acme)
	writes := boundWrites(signer, 5)
	signing.SignGroup(signer, sampleDeadline, writes, sampleSalt)
	txn := &wire.Txn{ID: writes[0].ID, Ops: []wire.Op{
		{Kind: wire.OpCheck, Condition: wire.IfAbsent, Key: []byte("acme/a")}, {Key: []byte("acme/z"), Value: []byte("v")},
	}}
	signing.SignGroup(signer, sampleDeadline, []*wire.Txn{txn}, sampleSalt)
	txnRequest := codec.Append(nil, &httpwire.Writes{Parts: []wire.Txn{txn.Part(nil, []byte("acme/m")), txn.Part([]byte("acme/m"), nil)}})
	var sent httpwire.Writes
	must(t, codec.Decode(txnRequest, &sent))
	if part := &sent.Parts[1]; part.ID != txn.ID || part.Validate() != nil || newChecker(t, signingtest.Authority()).CheckTxns([]*wire.Txn{part})[0] == nil {
		t.Errorf("a part came as %+v, and was refused", part)
	}
	var vectors []writeVector
	for _, w := range writes {
		vectors = append(vectors, vectorOf(w))
	}
	made, err := json.MarshalIndent(map[string]any{
		"deadline": sampleDeadline, "salt": hex(sampleSalt[:]), "writes": vectors,
		"signature": hex(writes[0].Proof.Group.Signature[:]), "request": hex(encode(writes)),
		"txn_digest": hex(new(txn.Digest())[:]), "txn_request": hex(txnRequest),
	}, "", " ")
	must(t, err)
	if made = append(made, '\n'); *update {
		must(t, os.WriteFile(deadlineVectorPath, made, 0o644))
	}
	if kept, err := os.ReadFile(deadlineVectorPath); err != nil || !bytes.Equal(kept, made) {
		t.Errorf("%s is not what the code makes today (%v); if that is meant, run this test with -update", deadlineVectorPath, err)
	}
}
