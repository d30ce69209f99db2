package pki

import (
	"crypto/sha256"
	"crypto/x509"
	"sync"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// Fingerprint names a certificate's key. It stays the same when the certificate is renewed.
func Fingerprint(cert *x509.Certificate) wire.Hash {
	return sha256.Sum256(cert.RawSubjectPublicKeyInfo)
}

// Fingerprint names every certificate of id's role and name. No key is encoded as this text is.
func (id Identity) Fingerprint() wire.Hash { return sha256.Sum256([]byte("name " + id.String())) }

// Revocations are the start of the sealers' list of revoked fingerprints, which
// only grows. The zero value is empty. It is safe for concurrent use.
type Revocations struct {
	mu  sync.RWMutex
	set map[wire.Hash]uint64 // the epoch from which each counts
	len uint64
}

// Len returns how much of the list is known.
func (r *Revocations) Len() uint64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.len
}

// Extend takes the list's entries from index first on. It ignores them if that would leave a gap.
func (r *Revocations) Extend(first uint64, list []wire.Revocation) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.set == nil {
		r.set = map[wire.Hash]uint64{}
	}
	for ; r.len >= first && r.len-first < uint64(len(list)); r.len++ {
		entry := list[r.len-first]
		if _, again := r.set[entry.Fingerprint]; !again {
			r.set[entry.Fingerprint] = entry.Epoch
		}
	}
}

// Has reports whether a fingerprint is revoked.
func (r *Revocations) Has(fingerprint wire.Hash) bool { return r.Had(fingerprint, wire.NoEpoch) }

// Had reports whether a fingerprint was revoked by the given epoch.
func (r *Revocations) Had(fingerprint wire.Hash, epoch uint64) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	since, found := r.set[fingerprint]
	return found && since <= epoch
}

// Covers reports whether a certificate's key or name is revoked.
func (r *Revocations) Covers(cert *x509.Certificate) bool {
	if r.Len() == 0 {
		return false
	}
	id, err := IdentityOf(cert)
	return err != nil || r.Has(Fingerprint(cert)) || r.Has(id.Fingerprint())
}
