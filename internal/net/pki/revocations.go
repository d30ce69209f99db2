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
	set map[wire.Hash]struct{}
	len uint64
}

// Len returns how much of the list is known.
func (r *Revocations) Len() uint64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.len
}

// Extend takes the list's entries from index first on. It ignores them if that would leave a gap.
func (r *Revocations) Extend(first uint64, fingerprints []wire.Hash) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.set == nil {
		r.set = map[wire.Hash]struct{}{}
	}
	for ; r.len >= first && r.len-first < uint64(len(fingerprints)); r.len++ {
		r.set[fingerprints[r.len-first]] = struct{}{}
	}
}

// Has reports whether a fingerprint is revoked.
func (r *Revocations) Has(fingerprint wire.Hash) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	_, found := r.set[fingerprint]
	return found
}

// Covers reports whether a certificate's key or name is revoked.
func (r *Revocations) Covers(cert *x509.Certificate) bool {
	if r.Len() == 0 {
		return false
	}
	id, err := IdentityOf(cert)
	return err != nil || r.Has(Fingerprint(cert)) || r.Has(id.Fingerprint())
}
