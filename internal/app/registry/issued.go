package registry

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sys/userfile"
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
	if err := syncPath(filepath.Dir(dir)); err != nil {
		return err
	}
	path := filepath.Join(dir, fmt.Sprintf("%x.pem", sha256.Sum256(cert.Raw)))
	return userfile.Write(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Raw}), 0o644)
}

// An Issued is a certificate that was issued, and where it is kept.
type Issued struct {
	*x509.Certificate
	Holder pki.Identity
	Path   string
}

// ListIssued returns the certificates in the IssuedDir in dir, and the founders' if
// they lie in dir.
func ListIssued(dir string) (all []Issued, _ error) {
	files, err := os.ReadDir(filepath.Join(dir, IssuedDir))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	paths := []string{filepath.Join(dir, PublisherFile), filepath.Join(dir, OperatorFile)}
	for _, file := range files {
		// An earlier release left an empty file when it ran out of room, and then issued nothing.
		if info, err := file.Info(); filepath.Ext(file.Name()) == ".pem" && (err != nil || info.Size() > 0) {
			paths = append(paths, filepath.Join(dir, IssuedDir, file.Name()))
		}
	}
	for _, path := range paths {
		cert, id, err := ReadHolder(path)
		if errors.Is(err, os.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		all = append(all, Issued{cert, id, path})
	}
	return all, nil
}

// Holders returns the founders, and those whose certificates are in the IssuedDir in dir.
func Holders(dir string) ([]pki.Identity, error) {
	holders := []pki.Identity{{Role: pki.Publisher, Name: founderName}, {Role: pki.Operator, Name: founderName}}
	all, err := ListIssued(dir)
	for _, issued := range all {
		holders = append(holders, issued.Holder)
	}
	return holders, err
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
