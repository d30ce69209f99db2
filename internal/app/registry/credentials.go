package registry

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/userfile"
)

const (
	// founderName is the name in the first publisher's and operator's certificates.
	founderName = "founder"
	// maxSeeds bounds the nodes that a client's config names.
	maxSeeds = 16
)

// writeAuthority makes the authority, and the credentials.
func (f *founding) writeAuthority() error {
	pair, err := pki.NewAuthority()
	if err != nil {
		return err
	}
	return f.writeCredentials(pair.PEM(), founderName, client.Config{})
}

// writeCredentials writes every file that holds one of an authority's certificates. The configs start from reader.
func (f *founding) writeCredentials(authorityPEM []byte, founder string, reader client.Config) error {
	authority, err := pki.ParseAuthority(authorityPEM)
	if err != nil {
		return err
	}
	if err := f.writeIdentities(authority); err != nil {
		return err
	}
	publisher, err := authority.Issue(pki.Identity{Role: pki.Publisher, Name: founder}, pki.DefaultLifetime)
	if err != nil {
		return err
	}
	if f.spec.UnsignedFounder {
		cert, err := pki.ParseCertificate(publisher.Certificate)
		if err != nil {
			return err
		}
		f.genesis.Unsigned = [][]byte{cert.Raw}
	}
	operator, err := authority.Issue(pki.Identity{Role: pki.Operator, Name: founder}, pki.DefaultLifetime)
	if err != nil {
		return err
	}
	reader.RegistryKey, reader.Seeds, reader.CA = f.genesis.RegistryKey, f.seeds(), string(authority.Certificate())
	writer := reader
	writer.Certificate, writer.Key = string(publisher.Certificate), string(publisher.Key)
	path := func(name string) string { return filepath.Join(f.dir, name) }
	return errors.Join(
		userfile.Write(path(AuthorityFile), authorityPEM, 0o600),
		userfile.Write(path(CAFile), authority.Certificate(), 0o644),
		userfile.Write(path(PublisherFile), publisher.PEM(), 0o600),
		userfile.Write(path(OperatorFile), operator.PEM(), 0o600),
		reader.Save(path(ReaderFile)),
		writer.Save(path(ClientFile)),
	)
}

// writeIdentities gives each process its key, enters that in the genesis, and writes its folder.
func (f *founding) writeIdentities(authority *pki.Authority) error {
	processes := slices.Concat(f.nodes, f.sealers)
	identities := make([]pki.KeyPair, len(processes))
	for i, p := range processes {
		host, _, err := net.SplitHostPort(p.Self.Addr)
		if err != nil {
			return err
		}
		if identities[i], err = authority.Issue(pki.PeerIdentity(p.Self.ID), pki.DefaultLifetime, host); err != nil {
			return err
		}
		cert, err := pki.ParseCertificate(identities[i].Certificate)
		if err != nil {
			return err
		}
		if p.Self.Key = pki.Fingerprint(cert); i < len(f.nodes) {
			f.genesis.Nodes[i] = p.Self
		} else {
			f.genesis.Sealers[i-len(f.nodes)] = p.Self
		}
	}
	deputy, err := authority.NewDeputy()
	if err != nil {
		return err
	}
	manifestHash, keepers := f.manifest.Hash(), ledger.FirstKeepers(&f.genesis)
	for _, p := range f.sealers {
		p.Keepers = keepers
	}
	for i, p := range processes {
		p.Settings, p.Authority, p.ManifestHash = f.genesis.Settings, string(authority.Certificate()), manifestHash[:]
		err := p.Write(identities[i])
		if err == nil && p.Self.ID.IsSealer() {
			err = userfile.Write(p.Path(DeputyFile), deputy.PEM(), 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// seeds returns the URLs of nodes from all over the list, and so from many machines.
func (f *founding) seeds() []string {
	seeds := make([]string, min(len(f.nodes), maxSeeds))
	for i := range seeds {
		seeds[i] = f.nodes[i*len(f.nodes)/len(seeds)].Self.URL
	}
	return seeds
}

// NewSigner gives a sealer the key with which it will sign roots, and returns the public half.
func (p *Process) NewSigner() (ed25519.PublicKey, error) { return NewSigningKey(p.Path(SignerFile)) }

// Signer returns the key with which a sealer signs roots.
func (p *Process) Signer() (ed25519.PrivateKey, error) { return ReadSigningKey(p.Path(SignerFile)) }

// NewSigningKey writes a new Ed25519 key to a file, and returns the public half.
func NewSigningKey(path string) (ed25519.PublicKey, error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	der, err := x509.MarshalPKCS8PrivateKey(private)
	if err != nil {
		return nil, err
	}
	return public, userfile.Write(path, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600)
}

// ReadSigningKey reads what NewSigningKey wrote.
func ReadSigningKey(path string) (ed25519.PrivateKey, error) {
	data, err := userfile.ReadText(path)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(data); block != nil {
		key, _ := x509.ParsePKCS8PrivateKey(block.Bytes) // A failure leaves no key of the wanted type.
		if private, ok := key.(ed25519.PrivateKey); ok {
			return private, nil
		}
	}
	return nil, fmt.Errorf("%s holds no Ed25519 key", path)
}
