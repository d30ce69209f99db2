package pki

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"

	"github.com/shardroot/shardroot/internal/format/wire"
)

const (
	keyBlock         = "PRIVATE KEY"
	certificateBlock = "CERTIFICATE"
	requestBlock     = "CERTIFICATE REQUEST"
)

// A Key is a certificate's private key.
type Key struct {
	signer *ecdsa.PrivateKey
	der    []byte
}

// NewKey makes a key.
func NewKey() (*Key, error) {
	signer, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("pki: %w", err)
	}
	der, err := x509.MarshalPKCS8PrivateKey(signer)
	return &Key{signer, der}, err
}

// ParseKey reads the key in PEM data, such as a KeyPair.PEM.
func ParseKey(data []byte) (*Key, error) {
	der := firstBlock(data, keyBlock)
	key, _ := x509.ParsePKCS8PrivateKey(der) // A failure leaves no key of the wanted type.
	signer, ok := key.(*ecdsa.PrivateKey)
	if !ok {
		return nil, errors.New("pki: there is no ECDSA private key in PEM")
	}
	return &Key{signer, der}, nil
}

// ParseCertificate reads the first certificate in PEM data. It checks no signature.
func ParseCertificate(data []byte) (*x509.Certificate, error) {
	cert, err := x509.ParseCertificate(firstBlock(data, certificateBlock))
	if err != nil {
		return nil, fmt.Errorf("pki: there is no certificate in PEM: %w", err)
	}
	return cert, nil
}

// ParseCertificates reads every certificate in PEM data, which must have one. It checks no signature.
func ParseCertificates(data []byte) (all []*x509.Certificate, _ error) {
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != certificateBlock {
			continue
		}
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("pki: certificate %d is damaged: %w", len(all)+1, err)
		}
		all = append(all, cert)
	}
	// pem.Decode passes over a block that it cannot read.
	switch want := max(countLines(data, "BEGIN", certificateBlock), countLines(data, "END", certificateBlock)); {
	case want == 0:
		return nil, errors.New("pki: there is no certificate in PEM")
	case len(all) < want:
		return nil, fmt.Errorf("pki: only %d of %d certificates are whole PEM, with BEGIN and END on lines of their own", len(all), want)
	}
	return all, nil
}

func countLines(data []byte, edge, kind string) int {
	return bytes.Count(data, []byte(edge+" "+kind+"-----"))
}

func firstBlock(data []byte, kind string) []byte {
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == kind {
			return block.Bytes
		}
	}
	return nil
}

// PEM encodes k.
func (k *Key) PEM() []byte { return pem.EncodeToMemory(&pem.Block{Type: keyBlock, Bytes: k.der}) }

// Public returns the half that is certified.
func (k *Key) Public() crypto.PublicKey { return k.signer.Public() }

// Derive returns a secret that depends only on k and on its purpose.
func (k *Key) Derive(purpose string, bytes int) ([]byte, error) {
	secret, err := k.signer.Bytes()
	if err != nil {
		return nil, fmt.Errorf("pki: %w", err)
	}
	return hkdf.Key(sha256.New, secret, nil, purpose, bytes)
}

// Sign returns k's signature on a message, in DER. It is always the same (RFC 6979).
func (k *Key) Sign(message []byte) ([]byte, error) {
	digest := sha256.Sum256(message)
	return k.signer.Sign(nil, digest[:], crypto.SHA256)
}

// Request returns a PKCS #10 request, which shows that its maker holds k. It may name the keys of the other
// processes on its machine. They go in the subject, which a reader of any release accepts.
func (k *Key) Request(beside ...wire.Hash) ([]byte, error) {
	var request x509.CertificateRequest
	for _, key := range beside {
		request.Subject.Locality = append(request.Subject.Locality, hex.EncodeToString(key[:]))
	}
	return x509.CreateCertificateRequest(rand.Reader, &request, k.signer)
}

// Beside returns the keys that a Request names, once it has passed CheckRequest.
func Beside(der []byte) (keys []wire.Hash) {
	request, err := x509.ParseCertificateRequest(der)
	if err != nil {
		return nil
	}
	for _, text := range request.Subject.Locality {
		if key, err := hex.DecodeString(text); err == nil && len(key) == len(wire.Hash{}) {
			keys = append(keys, wire.Hash(key))
		}
	}
	return keys
}

// RequestPEM encodes a Request as openssl does.
func RequestPEM(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: requestBlock, Bytes: der})
}

// RequestIn returns the Request in PEM data, which must have just one.
func RequestIn(data []byte) ([]byte, error) {
	if n := countLines(data, "BEGIN", requestBlock); n != 1 {
		return nil, fmt.Errorf("pki: there are %d requests in PEM, want one", n)
	}
	return firstBlock(data, requestBlock), nil
}

// CheckRequest returns the key that signed a Request, and its Fingerprint.
func CheckRequest(der []byte) (crypto.PublicKey, wire.Hash, error) {
	request, err := x509.ParseCertificateRequest(der)
	if err != nil {
		return nil, wire.Hash{}, fmt.Errorf("pki: %w", err)
	}
	if key, ok := request.PublicKey.(*ecdsa.PublicKey); !ok || key.Curve != elliptic.P256() || request.CheckSignature() != nil {
		return nil, wire.Hash{}, errors.New("pki: the request is not signed by its own P-256 key")
	}
	return request.PublicKey, sha256.Sum256(request.RawSubjectPublicKeyInfo), nil
}
