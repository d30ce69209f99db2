package signing

import (
	"crypto/ed25519"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/verify"
)

// A Signer signs for one sealer. It may be used from anywhere.
type Signer struct {
	// Key returns the registry key with every succession that the sealer knows.
	Key     func() *verify.RegistryKey
	Private ed25519.PrivateKey
}

// A Tally gathers the signatures of one epoch.
type Tally struct {
	key        func() *verify.RegistryKey
	head       *ledger.Head
	checkpoint verify.Checkpoint
	signatures []wire.Signature // good ones
	own        wire.Signature   // zero if the epoch is from before this sealer joined
	signedRoot []byte           // set by a Collector once a majority has signed
	// stated is set by a Collector, unless the epoch has no statement.
	stated *statementTally
}

// Tally signs an epoch, which must be committed (R4), unless it is from before this sealer joined.
func (s Signer) Tally(head *ledger.Head) *Tally {
	t := &Tally{key: s.Key, head: head, checkpoint: head.Checkpoint()}
	if own, err := rootlog.Sign(s.Key(), s.Private, t.checkpoint); err == nil {
		t.own = wire.Signature(own)
		t.signatures = []wire.Signature{t.own}
	}
	return t
}

// Epoch returns the epoch that is signed.
func (t *Tally) Epoch() uint64 { return t.head.Epoch }

// Signatures returns the good ones, which are at most a majority's.
func (t *Tally) Signatures() []wire.Signature { return t.signatures }

// Add keeps the signatures that are new and good, until there are enough, and
// reports whether there are.
func (t *Tally) Add(signatures ...wire.Signature) bool {
	majority := len(t.key().Sealers(t.head.Epoch))/2 + 1
	for _, signature := range signatures {
		if len(t.signatures) < majority && !signedBy(t.signatures, signature.Sealer) &&
			rootlog.Signed(t.key(), t.checkpoint, verify.Signature(signature)) {
			t.signatures = append(t.signatures, signature)
		}
	}
	return len(t.signatures) >= majority
}

func signedBy(signatures []wire.Signature, sealer uint8) bool {
	return slices.ContainsFunc(signatures, func(s wire.Signature) bool { return s.Sealer == sealer })
}

// whole reports whether a majority has signed the root, and the statement if there is one.
func (t *Tally) whole() bool {
	return t.signedRoot != nil && (t.stated == nil || t.stated.signed != nil)
}

// message returns this sealer's own signatures.
func (t *Tally) message(ask bool) *wire.RootSignature {
	m := &wire.RootSignature{Epoch: t.Epoch(), Signature: t.own, Ask: ask}
	if t.stated != nil {
		m.OfStatement = t.stated.own
	}
	return m
}
