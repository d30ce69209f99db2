package client

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/jsonobject"
	"github.com/shardroot/shardroot/internal/net/dial"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sys/userfile"
	"github.com/shardroot/shardroot/verify"
)

// ConfigVersion is the version of the client.json format.
const ConfigVersion = 1

// Config is the content of a client.json file. It names no other file, so it
// can be copied anywhere, and it checks receipts after the cluster is gone.
//
//	{
//	  "version": 1,
//	  "registry_key": "c2hhcmRyb290...",
//	  "seeds": ["http://10.0.0.1:7400", "http://10.0.0.2:7400"],
//	  "ca": "-----BEGIN CERTIFICATE-----\n...",
//	  "certificate": "-----BEGIN CERTIFICATE-----\n...",
//	  "key": "-----BEGIN PRIVATE KEY-----\n..."
//	}
type Config struct {
	Version int `json:"version"`
	// RegistryKey is the encoded verify.RegistryKey: all that a reader trusts.
	RegistryKey []byte `json:"registry_key"`
	// Seeds are the public URLs of some nodes. The client learns the rest.
	Seeds []string `json:"seeds"`
	// Front, unless empty, is the URL of a proxy or CDN with nodes behind it. Every
	// read then goes there, and Seeds is not used.
	Front string `json:"front,omitempty"`
	// AllowAddresses lists kinds of address to which nodes may send the client although no
	// seed has one of that kind: "private", "loopback" or "link-local".
	AllowAddresses []string `json:"allow_addresses,omitempty"`
	// CA is the registry's certificate authority in PEM. Writes need it.
	CA string `json:"ca,omitempty"`
	// Certificate and Key are a publisher's credential in PEM. A client
	// without them can only read.
	Certificate string `json:"certificate,omitempty"`
	Key         string `json:"key,omitempty"`
	// Witnesses, if it lists any, must cosign every root that the client accepts.
	Witnesses Witnesses `json:"witnesses,omitzero"`
	// History lists the prefixes whose history the registry keeps. It is trusted, as RegistryKey is.
	History []verify.KeptPrefix `json:"history,omitempty"`
}

// LoadConfig reads a client.json file.
func LoadConfig(path string) (Config, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return Config{}, err
	}
	c, err := ParseConfig(data)
	if err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

// ParseConfig decodes the content of a client.json file.
func ParseConfig(data []byte) (Config, error) {
	data, err := userfile.Text(data)
	if err != nil {
		return Config{}, fmt.Errorf("not a client config: %w", err)
	}
	var c Config
	if err := json.Unmarshal(data, &c); err != nil {
		return Config{}, fmt.Errorf("not a client config: %w", err)
	}
	switch {
	case len(c.RegistryKey) == 0:
		return Config{}, errors.New("not a client config: it has no registry_key")
	case c.Version != ConfigVersion:
		return Config{}, fmt.Errorf("client config: %w %d, want %d", codec.ErrVersion, c.Version, ConfigVersion)
	}
	// A misspelt field must not be ignored: it may be the one that requires witnesses.
	strict := json.NewDecoder(bytes.NewReader(data))
	strict.DisallowUnknownFields()
	if err := cmp.Or(strict.Decode(new(Config)), checkRepeats(data)); err != nil {
		return Config{}, fmt.Errorf("client config: %w", err)
	}
	return c, nil
}

// checkRepeats refuses an object that has a field twice, in any case, since the decoder ignores the first.
func checkRepeats(object []byte) error {
	members, err := jsonobject.Members(object)
	for i := 0; i < len(members) && err == nil; i++ {
		m := members[i]
		if slices.ContainsFunc(members[:i], func(earlier jsonobject.Member) bool { return strings.EqualFold(earlier.Name, m.Name) }) {
			err = fmt.Errorf("the field %q is given twice", m.Name)
		} else if m.Value[0] == '{' {
			err = checkRepeats(m.Value)
		}
	}
	return err
}

// Save writes c in the current version of the format. A new file is readable
// by its owner alone, since it may hold a private key. If it fails, or the machine
// does, the file is whole: as it was, or as it should be.
func (c Config) Save(path string) error {
	data, err := c.Bytes()
	if err != nil {
		return err
	}
	return userfile.Write(path, data, 0o600)
}

// Bytes returns what Save writes.
func (c Config) Bytes() ([]byte, error) {
	c.Version = ConfigVersion
	data, err := json.MarshalIndent(c, "", "  ")
	return append(data, '\n'), err
}

// Verifier returns the verifier for c's registry key.
func (c Config) Verifier() (*verify.Verifier, error) {
	key, err := verify.ParseRegistryKey(c.RegistryKey)
	if err != nil {
		return nil, fmt.Errorf("client config: registry_key: %w", err)
	}
	v, err := verify.NewVerifier(key).WithHistory(c.History)
	if err != nil {
		return nil, fmt.Errorf("client config: history: %w", err)
	}
	return v, nil
}

// TLS returns the settings for connections to the nodes' HTTPS ports. They
// accept any node of the registry, under any host name, and nobody else.
func (c Config) TLS() (*tls.Config, error) {
	var keyPair []byte
	if c.Certificate != "" || c.Key != "" {
		keyPair = []byte(c.Certificate + "\n" + c.Key)
	}
	credential, err := pki.NewCredential([]byte(c.CA), keyPair)
	if err != nil {
		return nil, fmt.Errorf("client config: %w", err)
	}
	return credential.ClientConfig(func(id pki.Identity) bool { return id.Role == pki.Node }), nil
}

// seeds returns the nodes that a client starts from. With a front it has no others.
func (c Config) seeds(d *remote.Directory) (seeds []*remote.Node, err error) {
	for _, name := range c.AllowAddresses {
		kind, err := dial.ParseKind(name)
		if err != nil {
			return nil, fmt.Errorf("allow_addresses: %w", err)
		}
		d.Reach().Allow(kind)
	}
	if c.Front != "" {
		if seeds, err = d.FrontNodes(c.Front); err != nil {
			return nil, fmt.Errorf("front: %w", err)
		}
		// Only writes go around a front, to nodes that need no public address. They send nothing until TLS has shown a node.
		d.Reach().Allow(dial.Private)
		return seeds, nil
	}
	for _, seed := range c.Seeds {
		n, err := d.Seed(seed)
		if err != nil {
			return nil, fmt.Errorf("seeds: %w", err)
		}
		seeds = append(seeds, n)
	}
	if len(seeds) == 0 {
		return nil, errors.New("it has no seeds and no front")
	}
	return seeds, nil
}
