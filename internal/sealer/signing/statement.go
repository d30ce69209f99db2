package signing

import (
	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/verify"
)

// A statementTally gathers the signatures of one epoch's statement (S1). They are not stored, so a sealer that
// starts signs its newest statement again, and asks for the others' signatures.
type statementTally struct {
	*ledger.Stated
	signatures []verify.Signature // good ones
	own        wire.Signature     // zero if the epoch is from before this sealer joined
	signed     []byte             // set once a majority has signed
}

// tallyStatement signs a statement, which must be that of a committed epoch (R4).
func (s Signer) tallyStatement(stated *ledger.Stated) *statementTally {
	t := &statementTally{Stated: stated}
	if own, err := rootlog.SignStatement(s.Key(), s.Private, &stated.Statement); err == nil {
		t.own, t.signatures = wire.Signature(own), []verify.Signature{own}
	}
	return t
}

// add keeps the signatures that are new and good, until they make a majority.
func (t *statementTally) add(key *verify.RegistryKey, signatures ...wire.Signature) {
	if t.signed != nil {
		return
	}
	for _, s := range signatures {
		if rootlog.StatementSigned(key, &t.Statement, verify.Signature(s)) {
			t.signatures = rootlog.Sorted(append(t.signatures, verify.Signature(s)))
		}
	}
	if signed, tooFew := rootlog.AssembleStatement(key, &t.Statement, t.signatures); tooFew == nil {
		t.signed = signed.Bytes()
	}
}
