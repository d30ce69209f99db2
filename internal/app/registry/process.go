package registry

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/release"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sys/userfile"
)

// The files of a process's folder. Those outside DataDir change only with a new
// certificate, sealer or keeper, and are enough to start again with that one empty.
const (
	processFile = "process.json"
	// IdentityFile holds the process's certificate and private key.
	IdentityFile = "identity.pem"
	// SignerFile holds the key with which a sealer signs roots.
	SignerFile = "signer.key"
	// DeputyFile holds the key with which a sealer certifies nodes and sealers.
	DeputyFile = "deputy.pem"
	// KeyDir holds a sealer's share of the opening key. A node keeps its own
	// slices under this name in its DataDir.
	KeyDir = "key"
	// DataDir holds everything that the process stores.
	DataDir = "data"
	// RestoreDir is where an operator puts parts of an export, for a node whose
	// shards have lost every replica. Restore puts the base files there.
	RestoreDir = "restore"
)

// specVersion is that of registry.json.
const specVersion = 1

// A Process is the content of a process.json: what a node or sealer is told
// before it has heard from any other.
type Process struct {
	// Version is the release.Format of the whole folder. A release that lacks it would take the data for damage, and refuses to start.
	Version      int           `json:"version"`
	Self         wire.PeerInfo `json:"self"`
	Settings     wire.Settings `json:"settings"`
	Authority    string        `json:"authority"`     // its certificate, in PEM
	ManifestHash []byte        `json:"manifest_hash"` // names the opening key
	// Invitation is the digest of the one with which it joined, if it did.
	Invitation wire.Hash `json:"invitation,omitzero"`
	// Introduction is the encoded wire.Introduction that the sealers in Settings rest on, if it has heard one.
	Introduction []byte `json:"introduction,omitempty"`
	// Keepers are those that a sealer last knew. Without a log, it asks them whether it has missed a succession.
	Keepers []wire.PeerInfo `json:"keepers,omitempty"`

	// Dir is the folder that it was read from.
	Dir string `json:"-"`
	// Absent, unless nil, says why ExpectedOn could not read that.
	Absent error `json:"-"`
}

var errLaterFormat = errors.New("use the release that the registry runs")

// ReadProcess reads the folder of a node or a sealer.
func ReadProcess(dir string) (*Process, error) {
	p := &Process{Dir: dir}
	if err := readJSON(p.Path(processFile), p, &p.Version, int(release.Newest)); p.Version > int(release.Newest) {
		return nil, fmt.Errorf("%s has format version %d, and this is release %v: %w", dir, p.Version, release.This(), errLaterFormat)
	} else if err != nil {
		return nil, fmt.Errorf("%s is not the folder of a node or sealer: %w", dir, err)
	}
	if err := checkSettings(&p.Settings); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", p.Path(processFile), err)
	}
	return p, nil
}

// Heard returns the process's Introduction, or nil.
func (p *Process) Heard() (*wire.Introduction, error) {
	if len(p.Introduction) == 0 {
		return nil, nil
	}
	i := new(wire.Introduction)
	return i, codec.Decode(p.Introduction, codec.Func(i.WalkStored))
}

// Path returns the path of a file in the process's folder.
func (p *Process) Path(name string) string { return filepath.Join(p.Dir, name) }

// Role returns pki.Node, pki.Sealer or pki.Archive, which is also the command that runs p.
func (p *Process) Role() pki.Role { return pki.PeerIdentity(p.Self.ID).Role }

// Write creates the process's folder, with its certificate and private key.
func (p *Process) Write(identity pki.KeyPair) error {
	p.Version = cmp.Or(p.Version, int(release.Newest))
	if err := os.MkdirAll(p.Dir, 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(p.Path(IdentityFile), identity.PEM(), 0o600); err != nil {
		return err
	}
	return writeJSON(p.Path(processFile), p)
}

// WriteIdentity replaces the certificate and key of a process that may be running.
func (p *Process) WriteIdentity(identity pki.KeyPair) error {
	return userfile.Replace(p.Path(IdentityFile), identity.PEM(), 0o600)
}

// Save replaces the process.json of a folder that exists.
func (p *Process) Save() error {
	data, err := encodeJSON(p)
	if err != nil {
		return err
	}
	return userfile.Replace(p.Path(processFile), data, 0o600)
}

// readJSON fills v from a file, and checks the version that is one of v's fields.
func readJSON(path string, v any, version *int, newest int) error {
	data, err := userfile.ReadText(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if *version < 1 || *version > newest {
		return fmt.Errorf("%s has format version %d, want 1 to %d", path, *version, newest)
	}
	return nil
}

func encodeJSON(v any) ([]byte, error) {
	data, err := json.MarshalIndent(v, "", "  ")
	return append(data, '\n'), err
}

func writeJSON(path string, v any) error {
	data, err := encodeJSON(v)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o644)
}
