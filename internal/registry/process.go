package registry

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/shardroot/shardroot/internal/pki"
	"github.com/shardroot/shardroot/internal/wire"
)

// The files of a process's folder. Only DataDir changes while it runs, and the
// rest is enough to start again with that one empty.
const (
	processFile = "process.json"
	// IdentityFile holds the process's certificate and private key.
	IdentityFile = "identity.pem"
	// SignerFile holds the key with which a sealer signs roots.
	SignerFile = "signer.key"
	// KeyDir holds a sealer's copy of the opening key. A node keeps its own
	// slices under this name in its DataDir.
	KeyDir = "key"
	// DataDir holds everything that the process stores.
	DataDir = "data"
)

// formatVersion is the version of process.json and registry.json.
const formatVersion = 1

// A Process is the content of a process.json: what a node or sealer is told
// before it has heard from any other.
type Process struct {
	Version      int           `json:"version"`
	Self         wire.PeerInfo `json:"self"`
	Settings     wire.Settings `json:"settings"`
	Authority    string        `json:"authority"`     // its certificate, in PEM
	ManifestHash []byte        `json:"manifest_hash"` // names the opening key

	// Dir is the folder that it was read from.
	Dir string `json:"-"`
}

// ReadProcess reads the folder of a node or a sealer.
func ReadProcess(dir string) (*Process, error) {
	p := &Process{Dir: dir}
	if err := readJSON(p.Path(processFile), p, &p.Version); err != nil {
		return nil, fmt.Errorf("%s is not the folder of a node or sealer: %w", dir, err)
	}
	return p, nil
}

// ReadMachine reads the folders of all the processes of one machine, nodes first.
func ReadMachine(dir string) ([]*Process, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	var processes []*Process
	for _, entry := range entries {
		folder := filepath.Join(dir, entry.Name())
		if _, err := os.Stat(filepath.Join(folder, processFile)); err != nil {
			continue
		}
		p, err := ReadProcess(folder)
		if err != nil {
			return nil, err
		}
		processes = append(processes, p)
	}
	if len(processes) == 0 {
		return nil, fmt.Errorf("%s holds no node or sealer; init writes a folder for each machine under %s/", dir, machinesDir)
	}
	slices.SortFunc(processes, func(a, b *Process) int { return cmp.Compare(a.Self.ID, b.Self.ID) })
	return processes, nil
}

// Path returns the path of a file in the process's folder.
func (p *Process) Path(name string) string { return filepath.Join(p.Dir, name) }

// Role returns pki.Node or pki.Sealer, which is also the command that runs p.
func (p *Process) Role() pki.Role { return pki.PeerIdentity(p.Self.ID).Role }

// Write creates the process's folder, with its certificate and private key.
func (p *Process) Write(identity pki.KeyPair) error {
	p.Version = formatVersion
	if err := os.MkdirAll(p.Dir, 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(p.Path(IdentityFile), identity.PEM(), 0o600); err != nil {
		return err
	}
	return writeJSON(p.Path(processFile), p)
}

// readJSON fills v from a file, and checks the version that is one of v's fields.
func readJSON(path string, v any, version *int) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if *version != formatVersion {
		return fmt.Errorf("%s has format version %d, want %d", path, *version, formatVersion)
	}
	return nil
}

func writeJSON(path string, v any) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}
