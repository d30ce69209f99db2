// Package signingtest has publishers whose keys and certificates never change, for
// test vectors and for simulations that must repeat byte for byte.
package signingtest

import (
	"embed"
	"testing"

	"github.com/shardroot/shardroot/internal/net/signing"
)

//go:embed testdata
var files embed.FS

// The publishers.
const (
	All     = "all"     // may write every key
	Acme    = "acme"    // may write under acme/
	Creator = "creator" // may only add records
)

// Authority returns the certificate of the publishers' authority, in PEM.
func Authority() []byte { return KeyPair("ca") }

// KeyPair returns a publisher's certificate and key, in PEM.
func KeyPair(publisher string) []byte {
	data, err := files.ReadFile("testdata/" + publisher + ".pem")
	if err != nil {
		panic(err)
	}
	return data
}

// Signer returns a publisher's signer.
func Signer(t testing.TB, publisher string) *signing.Signer {
	t.Helper()
	s, err := signing.NewSigner(Authority(), KeyPair(publisher))
	if err != nil {
		t.Fatal(err)
	}
	return s
}
