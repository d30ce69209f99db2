// Package pkitest makes certificates for tests.
package pkitest

import (
	"testing"

	"github.com/shardroot/shardroot/internal/net/pki"
)

// An Authority is a pki.Authority that fails the test in place of returning errors.
type Authority struct{ *pki.Authority }

// NewAuthority returns a new authority.
func NewAuthority(t testing.TB) *Authority {
	pair, err := pki.NewAuthority()
	check(t, err)
	authority, err := pki.ParseAuthority(pair.PEM())
	check(t, err)
	return &Authority{authority}
}

// KeyPair returns a key and certificate for id, valid also for 127.0.0.1.
func (a *Authority) KeyPair(t testing.TB, id pki.Identity) pki.KeyPair {
	pair, err := a.Issue(id, pki.DefaultLifetime, "127.0.0.1")
	check(t, err)
	return pair
}

// Credential returns a credential for id.
func (a *Authority) Credential(t testing.TB, id pki.Identity) *pki.Credential {
	credential, err := pki.NewCredential(a.Certificate(), a.KeyPair(t, id).PEM())
	check(t, err)
	return credential
}

// Anonymous returns a credential that trusts the authority and shows no certificate.
func (a *Authority) Anonymous(t testing.TB) *pki.Credential {
	credential, err := pki.NewCredential(a.Certificate(), nil)
	check(t, err)
	return credential
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
