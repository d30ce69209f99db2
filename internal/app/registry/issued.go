package registry

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/shardroot/shardroot/internal/net/pki"
)

// IssuedDir lies beside an operator's config. It has the certificate of each credential that
// was issued with that config. The sealers take no part in issuing, and so have no such list.
const IssuedDir = "issued"

// RecordIssued adds a certificate to the IssuedDir in dir.
func RecordIssued(dir string, cert *x509.Certificate) error {
	dir = filepath.Join(dir, IssuedDir)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	path := filepath.Join(dir, fmt.Sprintf("%x.pem", pki.Fingerprint(cert)))
	return os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Raw}), 0o644)
}

// Holders returns the founders, and those whose certificates are in the IssuedDir in dir.
func Holders(dir string) ([]pki.Identity, error) {
	holders := []pki.Identity{{Role: pki.Publisher, Name: founderName}, {Role: pki.Operator, Name: founderName}}
	files, err := os.ReadDir(filepath.Join(dir, IssuedDir))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		if filepath.Ext(file.Name()) != ".pem" {
			continue
		}
		_, id, err := ReadHolder(filepath.Join(dir, IssuedDir, file.Name()))
		if err != nil {
			return nil, err
		}
		holders = append(holders, id)
	}
	return holders, nil
}

// ReadHolder returns the first certificate in a PEM file, and whose it is.
func ReadHolder(path string) (cert *x509.Certificate, id pki.Identity, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, id, err
	}
	if cert, err = pki.ParseCertificate(data); err == nil {
		id, err = pki.IdentityOf(cert)
	}
	if err != nil {
		return nil, id, fmt.Errorf("%s: %w", path, err)
	}
	return cert, id, nil
}
