package registry

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sys/userfile"
)

// applicantKeyFile holds a joining process's private key until it is certified.
const applicantKeyFile = "identity.key"

// An Applicant is a process that has its keys and not yet its name.
type Applicant struct {
	Key    *pki.Key
	Signer ed25519.PublicKey // used only if it becomes a sealer
	Beside []wire.Hash       // the keys of the machine's other processes
	// Joined, unless nil, is the process that this invitation has already made here.
	Joined *Process

	folder Process
}

// Apply makes the keys for the invitation with a given digest and root log, in a hidden folder
// within a machine's, or finds those of an earlier attempt. They are durable
// before the invitation is used, which then works for these keys alone.
func Apply(machineDir string, digest wire.Hash, log uint64) (*Applicant, error) {
	a := &Applicant{folder: Process{Invitation: digest, Dir: filepath.Join(machineDir, fmt.Sprintf(".joining-%x", digest[:8]))}}
	if err := os.MkdirAll(machineDir, 0o700); err != nil {
		return nil, err
	}
	others, err := readProcesses(machineDir)
	if err != nil {
		return nil, err
	}
	for _, p := range others {
		if p.Invitation == digest {
			return &Applicant{Joined: p}, nil
		}
		a.Beside = append(a.Beside, p.Self.Key)
	}
	if err := checkJoinable(others, log); err != nil {
		return nil, err
	}
	data, err := os.ReadFile(a.folder.Path(applicantKeyFile))
	if errors.Is(err, fs.ErrNotExist) {
		data, err = a.makeKeys()
	}
	if err != nil {
		return nil, err
	}
	if a.Key, err = pki.ParseKey(data); err != nil {
		return nil, err
	}
	signer, err := a.folder.Signer()
	if err != nil {
		return nil, err
	}
	a.Signer = signer.Public().(ed25519.PublicKey)
	return a, nil
}

func (a *Applicant) makeKeys() ([]byte, error) {
	key, err := pki.NewKey()
	if err == nil {
		err = os.MkdirAll(a.folder.Dir, 0o700)
	}
	if err == nil {
		_, err = a.folder.NewSigner()
	}
	if err == nil {
		err = errors.Join(syncTree(a.folder.Dir), syncPath(filepath.Dir(a.folder.Dir)))
	}
	if err != nil {
		return nil, err
	}
	return key.PEM(), userfile.Write(a.folder.Path(applicantKeyFile), key.PEM(), 0o600)
}

// Admit completes the folder, and moves it to where ReadMachine finds it.
func (a *Applicant) Admit(w *wire.Welcome) (*Process, error) {
	p, machineDir := &a.folder, filepath.Dir(a.folder.Dir)
	p.Self, p.Settings, p.Authority, p.ManifestHash = w.Self, w.Settings, string(w.Authority), w.ManifestHash
	p.Version, p.Keepers = int(w.Format), w.Keepers
	err := p.Write(pki.KeyPair{Certificate: w.Certificate, Key: a.Key.PEM()})
	if err == nil && p.Self.ID.IsSealer() {
		err = userfile.Write(p.Path(DeputyFile), w.Issuer, 0o600)
	}
	if err == nil {
		err = syncTree(p.Dir)
	}
	if err != nil {
		return nil, err
	}
	dir := filepath.Join(machineDir, p.Self.ID.String())
	if other := inTheWay(p, dir); other != "" {
		return nil, fmt.Errorf("%v has joined, but %s is in the way: move it elsewhere, and repeat this command", p.Self.ID, other)
	}
	if err := os.Rename(p.Dir, dir); err != nil {
		return nil, err
	}
	p.Dir = dir
	if !p.Self.ID.IsSealer() {
		err = os.Remove(p.Path(SignerFile))
	}
	return p, errors.Join(err, os.Remove(p.Path(applicantKeyFile)), syncPath(machineDir))
}

// inTheWay returns dir if it exists, or the folder of another registry's process that would race p for a port. Nothing would ever stop that.
func inTheWay(p *Process, dir string) string {
	if _, err := os.Lstat(dir); err == nil {
		return dir
	}
	others, _ := readProcesses(filepath.Dir(dir)) // Apply has read them.
	for _, other := range others {
		if !other.isAbsent() && other.hasOwnName() && !bytes.Equal(other.ManifestHash, p.ManifestHash) && rivals(p, other) {
			return other.Dir
		}
	}
	return ""
}

// Place returns where an invited process will be on m: a new node, wire.NewArchive, or with a
// seat that sealer's successor, or one more. The sealers fill in the domain and site that m leaves out.
func (m Machine) Place(seat wire.Peer) (wire.PeerInfo, error) {
	if m.Nodes, m.Sealers = 1, 0; seat != 0 {
		m.Nodes, m.Sealers = 0, 1
	}
	if err := m.validate(); err != nil {
		return wire.PeerInfo{}, err
	}
	place := m.peers(0, 0, false)[0]
	place.ID = seat
	return place, nil
}
