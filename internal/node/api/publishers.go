package api

import (
	"bytes"
	"crypto/x509"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/signing"
)

// burstSeconds is how much of its rate a publisher may save up.
const burstSeconds = 2

// publishers is the one place that decides who may write what, and how fast.
type publishers struct {
	revoked func(*x509.Certificate) bool
	rates   sync.Map // from rateKey to *rate.Limiter; only the authority can add keys
}

type rateKey struct {
	name            string
	writesPerSecond uint32
}

// A publisher is the sender of one request or stream.
type publisher struct {
	id   pki.Identity
	cert *x509.Certificate
	// unsigned stands in for the proof of each write that comes without one.
	unsigned wire.WriteProof
	rate     *rate.Limiter // nil if it has no limit
	now      time.Time
	barred   bool // since its stream began
}

// admit returns the publisher that sent r. A connection outlives its handshake,
// so expiry and revocation are checked for every request, and every message of a stream.
func (ps *publishers) admit(r *http.Request) (*publisher, error) {
	id, err := pki.Remote(r.TLS)
	if err != nil || id.Role != pki.Publisher {
		return nil, httpwire.Errorf(httpwire.Forbidden, "writes need a publisher's client certificate, on a node's write_url")
	}
	if r.Header.Get("Origin") != "" {
		// A browser that holds the certificate would show it for any site's script.
		return nil, httpwire.Errorf(httpwire.Forbidden, "web pages may not write")
	}
	p := &publisher{id: id, cert: r.TLS.PeerCertificates[0]}
	if err := ps.check(p); err != nil {
		return nil, err
	}
	if n := id.WritesPerSecond; n > 0 {
		limiter, _ := ps.rates.LoadOrStore(rateKey{id.Name, n}, rate.NewLimiter(rate.Limit(n), burstSeconds*int(n)))
		p.rate = limiter.(*rate.Limiter)
	}
	return p, nil
}

// check returns why p may no longer write, if so.
func (ps *publishers) check(p *publisher) error {
	switch p.now = time.Now(); {
	case p.now.After(p.cert.NotAfter):
		return httpwire.Errorf(httpwire.Forbidden, "the certificate of %s has expired", p.id)
	case ps.revoked != nil && ps.revoked(p.cert):
		return httpwire.Errorf(httpwire.Forbidden, "the certificate of %s was revoked", p.id)
	}
	return nil
}

// objection returns why w may not go to the node, or wire.NoReason. The node
// checks the signature. A publisher may send only its own writes, so that each
// counts against the rate of whoever made it.
func (p *publisher) objection(w *wire.Write) wire.Reason {
	if w.Proof.Group == nil {
		if p.unsigned.Group == nil {
			p.unsigned = signing.Unsigned(p.cert.Raw)
		}
		w.Proof = p.unsigned
	}
	switch {
	case w.Validate() != nil:
		return wire.BadInput
	case p.barred, !p.id.MayWrite(w), !bytes.Equal(w.Proof.Group.Signer.Certificate, p.cert.Raw):
		return wire.Forbidden
	case p.rate != nil && !p.rate.AllowN(p.now, 1):
		return wire.RateLimited
	}
	return wire.NoReason
}
