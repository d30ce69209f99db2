package pki

import (
	"crypto"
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

	"github.com/shardroot/shardroot/internal/format/wire"
)

const (
	year              = 365 * 24 * time.Hour
	authorityLifetime = 50 * year
	// DefaultLifetime is how long a certificate lasts unless its issuer has a reason to differ.
	DefaultLifetime = 5 * year
	// maxClockSkew is how far behind the clock of another program, such as curl, may be and still accept a new certificate.
	maxClockSkew = 24 * time.Hour
	// deputyUnit marks the subject of a deputy, and so the issuer of all that it signs.
	deputyUnit = "deputy"
)

// A KeyPair is a certificate, with its deputy's if it has one, and its private key, each in PEM.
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
	key, err := NewKey()
	if err != nil {
		return KeyPair{}, err
	}
	template := authorityTemplate(pkix.Name{CommonName: "Shardroot authority " + rand.Text()}, 1)
	cert, err := (&Authority{template, key.signer}).sign(template, key.Public(), authorityLifetime)
	return KeyPair{cert, key.PEM()}, err
}

// NewDeputy makes the key pair of an authority that the sealers keep online.
// Its certificates are good for nodes and sealers only, so it makes no
// publisher and no operator.
func (a *Authority) NewDeputy() (KeyPair, error) {
	key, err := NewKey()
	if err != nil {
		return KeyPair{}, err
	}
	template := authorityTemplate(pkix.Name{OrganizationalUnit: []string{deputyUnit}, CommonName: "Shardroot sealers"}, 0)
	cert, err := a.sign(template, key.Public(), time.Until(a.cert.NotAfter))
	return KeyPair{cert, key.PEM()}, err
}

func authorityTemplate(subject pkix.Name, levelsBelow int) *x509.Certificate {
	return &x509.Certificate{
		Subject: subject, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
		MaxPathLen: levelsBelow, MaxPathLenZero: levelsBelow == 0,
	}
}

func isDeputy(name pkix.Name) bool { return slices.Contains(name.OrganizationalUnit, deputyUnit) }

// ParseAuthority reads the KeyPair.PEM of an authority or a deputy.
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

// ParseDeputy is ParseAuthority for a deputy, and fails unless what it certifies is good under the authority's certificate.
func ParseDeputy(authority, data []byte) (*Authority, error) {
	deputy, err := ParseAuthority(data)
	if err != nil {
		return nil, err
	}
	trial, err := deputy.Issue(PeerIdentity(wire.Node(1)), DefaultLifetime)
	if err == nil {
		_, err = NewCredential(authority, trial.PEM())
	}
	if err != nil {
		return nil, err
	}
	return deputy, nil
}

// Certificate returns the authority's public certificate in PEM.
func (a *Authority) Certificate() []byte { return certificatePEM(a.cert.Raw) }

// Issue makes a key and certifies it.
func (a *Authority) Issue(id Identity, lifetime time.Duration, hosts ...string) (KeyPair, error) {
	key, err := NewKey()
	if err != nil {
		return KeyPair{}, err
	}
	cert, err := a.Certify(id, key.Public(), lifetime, hosts...)
	return KeyPair{cert, key.PEM()}, err
}

// Certify returns a KeyPair's Certificate for a key that its holder keeps. The
// hosts, which are names or addresses, are for clients such as curl that check them.
func (a *Authority) Certify(id Identity, key crypto.PublicKey, lifetime time.Duration, hosts ...string) ([]byte, error) {
	if err := id.Validate(); err != nil {
		return nil, fmt.Errorf("pki: %w", err)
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
	cert, err := a.sign(template, key, lifetime)
	if err == nil && isDeputy(a.cert.Subject) {
		cert = append(cert, a.Certificate()...)
	}
	return cert, err
}

func (a *Authority) sign(template *x509.Certificate, key crypto.PublicKey, lifetime time.Duration) ([]byte, error) {
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-maxClockSkew), now.Add(lifetime)
	der, err := x509.CreateCertificate(rand.Reader, template, a.cert, key, a.key)
	if err != nil {
		return nil, fmt.Errorf("pki: %w", err)
	}
	if len(der) > MaxCertificateBytes {
		return nil, fmt.Errorf("%w: it would take %d bytes, and the limit is %d", ErrTooLarge, len(der), MaxCertificateBytes)
	}
	return certificatePEM(der), nil
}

// MaxCertificateBytes keeps a certificate, in DER, within a handshake and within what a sealer reads of a visitor.
const MaxCertificateBytes = 60 << 10

// ErrTooLarge means that a certificate would pass MaxCertificateBytes.
var ErrTooLarge = errors.New("the credential is too large to use")

// RenewalDue returns when two thirds of a certificate's lifetime are over.
func RenewalDue(cert *x509.Certificate) time.Time {
	return cert.NotAfter.Add(-cert.NotAfter.Sub(cert.NotBefore.Add(maxClockSkew)) / 3)
}

func certificatePEM(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: der})
}
