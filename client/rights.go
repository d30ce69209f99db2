package client

import (
	"fmt"
	"time"

	"github.com/shardroot/shardroot/internal/net/pki"
)

// rights are what the client's certificate allows. Nodes enforce them, and the
// client knows them so as to refuse a write before it is sent. The zero value has none.
type rights struct {
	id      pki.Identity
	expires time.Time
}

func rightsOf(certificate string) (rights, error) {
	cert, err := pki.ParseCertificate([]byte(certificate))
	if err != nil {
		return rights{}, err
	}
	id, err := pki.IdentityOf(cert)
	return rights{id, cert.NotAfter}, err
}

// WriteRate returns how many writes a second each node takes under the client's credential, or 0 if there is no limit.
func (c *Client) WriteRate() int { return int(c.rights.id.WritesPerSecond) }

// check returns why the client cannot write at all, or nil.
func (r rights) check() error {
	switch {
	case r.expires.IsZero():
		return ErrReadOnly
	case time.Now().After(r.expires):
		return fmt.Errorf("%w: this one expired on %s, and an operator can issue another", ErrReadOnly, r.expires.Format(time.DateTime+" MST"))
	}
	return nil
}

// refusal returns why a write is not sent, if it is invalid or not allowed.
func (r rights) refusal(invalid error, allowed bool) verdict {
	switch {
	case invalid != nil:
		return verdict{outcome: Refused, reason: BadInput, detail: invalid.Error()}
	case !allowed:
		return verdict{outcome: Refused, reason: Forbidden, detail: r.id.WhyForbidden(false)}
	}
	return verdict{}
}

// explain says why nodes may have forbidden a write that the certificate allows.
func (r rights) explain(done func(int, Result)) func(int, Result) {
	return func(i int, result Result) {
		if result.Reason == Forbidden && result.Detail == "" {
			result.Detail = r.id.WhyForbidden(true)
			if err := r.check(); err != nil { // It expired while the write was on its way.
				result.Detail = err.Error()
			}
		}
		done(i, result)
	}
}
