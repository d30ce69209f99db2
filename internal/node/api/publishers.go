package api

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/signing"
	"github.com/shardroot/shardroot/internal/node/pace"
)

// maxRecentCredentials bounds the certificates that need not be read again, at about 4 KiB each.
const maxRecentCredentials = 1024

// publishers is the one place that decides who may write what, and how fast.
type publishers struct {
	time     func() time.Time // the registry's, since this machine's clock may be wrong
	revoked  func(*x509.Certificate) bool
	mustSign func(certificate wire.Hash) bool
	quotas   sync.Map // from a name to its *pace.Quota; only the authority can add names

	mu     sync.Mutex
	recent map[string]*credential // by the certificate's bytes
}

// A credential is what a publisher's certificate says. It never changes.
type credential struct {
	id   pki.Identity
	cert *x509.Certificate
	// unsigned stands in for the proof of each write that comes without one. All
	// share it, so a message to a backup spells the certificate only once.
	unsigned wire.WriteProof
	quota    *pace.Quota // nil if it has no limit
}

// A publisher is the sender of one request or stream.
type publisher struct {
	*credential
	now    time.Time
	barred bool // since its stream began
}

// admit returns the publisher that sent r. A connection outlives its handshake,
// so expiry and revocation are checked for every request, and every message of a stream.
func (ps *publishers) admit(r *http.Request) (*publisher, error) {
	p := &publisher{credential: ps.credentialOf(r.TLS)}
	switch {
	case p.credential == nil:
		return nil, httpwire.Errorf(httpwire.Forbidden, "writes need a publisher's client certificate, on a node's write_url")
	case r.Header["Origin"] != nil:
		// A browser that holds the certificate would show it for any site's script.
		return nil, httpwire.Errorf(httpwire.Forbidden, "web pages may not write")
	}
	return p, ps.check(p)
}

// credentialOf returns nil unless a connection has shown a publisher's certificate.
func (ps *publishers) credentialOf(state *tls.ConnectionState) *credential {
	if state == nil || len(state.PeerCertificates) == 0 {
		return nil
	}
	cert := state.PeerCertificates[0]
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if c := ps.recent[string(cert.Raw)]; c != nil {
		return c
	}
	id, err := pki.IdentityOf(cert)
	if err != nil || id.Role != pki.Publisher {
		return nil
	}
	c := &credential{id: id, cert: cert, unsigned: signing.Unsigned(cert.Raw)}
	if id.WritesPerSecond > 0 {
		shared, _ := ps.quotas.LoadOrStore(id.Name, new(pace.Quota))
		c.quota = shared.(*pace.Quota)
	}
	if ps.recent == nil || len(ps.recent) >= maxRecentCredentials {
		ps.recent = map[string]*credential{}
	}
	ps.recent[string(cert.Raw)] = c
	return c
}

// check returns why p may no longer write, if so.
func (ps *publishers) check(p *publisher) error {
	switch p.now = time.Now(); {
	case ps.time().After(p.cert.NotAfter):
		return httpwire.Errorf(httpwire.Forbidden, "the certificate of %s has expired", p.id)
	case ps.revoked != nil && ps.revoked(p.cert):
		return httpwire.Errorf(httpwire.Forbidden, "the certificate of %s was revoked", p.id)
	}
	return nil
}

// checkUnsigned explains a refusal that the node would give without a word of why.
func (ps *publishers) checkUnsigned(p *publisher) error {
	if ps.mustSign == nil || !ps.mustSign(sha256.Sum256(p.cert.Raw)) {
		return nil
	}
	return httpwire.Errorf(httpwire.Forbidden, "the writes of %s must be signed, as the command line and the Go and TypeScript clients do; "+
		"for curl, ask the operator for a credential that is issued with --unsigned", p.id)
}

// objection returns why w may not go to the node, or wire.NoReason. The node
// checks the signature. A publisher may send only its own writes, so that each
// counts against the rate of whoever made it.
func (p *publisher) objection(w *wire.Write) wire.Reason {
	if w.Proof.Group == nil {
		w.Proof = p.unsigned
	}
	switch {
	case w.Validate() != nil:
		return wire.BadInput
	case p.barred, !p.id.MayWrite(w), !bytes.Equal(w.Proof.Group.Signer.Certificate, p.cert.Raw):
		return wire.Forbidden
	case p.quota != nil && !p.quota.Take(p.now, p.id.WritesPerSecond):
		return wire.RateLimited
	}
	return wire.NoReason
}

// objectionToPart is objection for a part of a transaction.
func (p *publisher) objectionToPart(t *wire.Txn) wire.Reason {
	signer := t.Proof.Group.Signer
	switch {
	case t.Validate() != nil:
		return wire.BadInput
	case p.barred, !p.id.MayCommit(t), !bytes.Equal(signer.Certificate, p.cert.Raw), len(signer.Voucher) == 0:
		return wire.Forbidden
	case p.quota != nil && !p.quota.TakePart(p.now, p.id.WritesPerSecond, t):
		return wire.RateLimited
	}
	return wire.NoReason
}
