package registry

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"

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

// recordName matches the names that RecordIssued gives.
var recordName = regexp.MustCompile(`^[0-9a-f]{64}\.pem$`)

// ListIssued returns the certificates in the IssuedDir in dir, and the founders' if they lie in dir.
// An error names the records that it could not read, and comes with all the others. A stray file is no record.
func ListIssued(dir string) (all []Issued, unread error) {
	files, unread := os.ReadDir(filepath.Join(dir, IssuedDir))
	if errors.Is(unread, os.ErrNotExist) {
		unread = nil
	}
	add := func(path string, isRecord bool) {
		// An earlier release left an empty file when it ran out of room, and then issued nothing.
		if info, err := os.Stat(path); errors.Is(err, os.ErrNotExist) || err == nil && (!info.Mode().IsRegular() || info.Size() == 0) {
			return
		}
		found, err := ReadIssued(path)
		if all = append(all, found...); isRecord {
			unread = errors.Join(unread, err)
		}
	}
	add(filepath.Join(dir, PublisherFile), true)
	add(filepath.Join(dir, OperatorFile), true)
	for _, file := range files {
		if filepath.Ext(file.Name()) == ".pem" {
			add(filepath.Join(dir, IssuedDir, file.Name()), recordName.MatchString(file.Name()))
		}
	}
	return all, unread
}

// Holders returns the founders, and those whose certificates ListIssued finds, with its error.
func Holders(dir string) ([]pki.Identity, error) {
	holders := []pki.Identity{{Role: pki.Publisher, Name: founderName}, {Role: pki.Operator, Name: founderName}}
	all, err := ListIssued(dir)
	for _, issued := range all {
		holders = append(holders, issued.Holder)
	}
	return holders, err
}

// ReadIssued returns every certificate in a PEM file but those of authorities. There is at least one.
func ReadIssued(path string) (all []Issued, _ error) {
	data, err := userfile.ReadText(path)
	if err != nil {
		return nil, err
	}
	certs, err := pki.ParseCertificates(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, cert := range slices.DeleteFunc(certs, func(cert *x509.Certificate) bool { return cert.IsCA }) {
		id, err := pki.IdentityOf(cert)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		all = append(all, Issued{cert, id, path})
	}
	if len(all) == 0 {
		return nil, fmt.Errorf("%s has only the certificate of an authority", path)
	}
	return all, nil
}
