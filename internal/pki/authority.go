package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"
)

const (
	year              = 365 * 24 * time.Hour
	authorityLifetime = 50 * year
	// DefaultLifetime is how long a certificate lasts unless its issuer has a reason to differ.
	DefaultLifetime = 5 * year
	// maxClockSkew is how far behind a clock may be and still accept a new certificate.
	maxClockSkew = 24 * time.Hour
)

// A KeyPair is a certificate and its private key, each in PEM.
type KeyPair struct{ Certificate, Key []byte }

// PEM returns both as one file, which can be replaced atomically and which
// curl takes as --cert.
func (p KeyPair) PEM() []byte { return slices.Concat(p.Certificate, p.Key) }

// An Authority signs a registry's certificates. It is safe for concurrent use.
type Authority struct {
	cert *x509.Certificate
	key  any
}

// NewAuthority makes the key pair of a new authority.
func NewAuthority() (KeyPair, error) {
	return create(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Shardroot authority " + rand.Text()},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, authorityLifetime, nil)
}

// ParseAuthority reads an authority's KeyPair.PEM.
func ParseAuthority(data []byte) (*Authority, error) {
	pair, err := tls.X509KeyPair(data, data)
	if err != nil {
		return nil, fmt.Errorf("pki: %w", err)
	}
	if !pair.Leaf.IsCA {
		return nil, errors.New("pki: the certificate is not an authority's")
	}
	return &Authority{pair.Leaf, pair.PrivateKey}, nil
}

// Certificate returns the authority's public certificate in PEM.
func (a *Authority) Certificate() []byte { return certificatePEM(a.cert.Raw) }

// Issue makes a key and a certificate for id. The hosts, which are names or
// addresses, are for clients such as curl that check them.
func (a *Authority) Issue(id Identity, lifetime time.Duration, hosts ...string) (KeyPair, error) {
	if err := id.validate(); err != nil {
		return KeyPair{}, fmt.Errorf("pki: %w", err)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{OrganizationalUnit: []string{string(id.Role)}, CommonName: id.Name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	template.URIs = append(template.URIs, id.uri())
	if id.serves() {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return create(template, lifetime, a)
}

// create makes a key and certifies it. Without an issuer the key signs for itself.
func create(template *x509.Certificate, lifetime time.Duration, issuer *Authority) (KeyPair, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return KeyPair{}, fmt.Errorf("pki: %w", err)
	}
	if issuer == nil {
		issuer = &Authority{template, key}
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-maxClockSkew), now.Add(lifetime)
	cert, err := x509.CreateCertificate(rand.Reader, template, issuer.cert, key.Public(), issuer.key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("pki: %w", err)
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return KeyPair{}, fmt.Errorf("pki: %w", err)
	}
	return KeyPair{certificatePEM(cert), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})}, nil
}

func certificatePEM(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}
