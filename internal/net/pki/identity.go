// Package pki makes and checks a registry's certificates.
//
// One authority signs them, itself or through the sealers, and each names one
// role in a URI:
//
//	shardroot://v1/node/7
//	shardroot://v1/sealer/2
//	shardroot://v1/archive/1
//	shardroot://v1/operator/alice
//	shardroot://v1/publisher/acme?prefix=61636d652f&rate=1000
//	shardroot://v1/publisher/releases?only=create
//
// Peers are checked by that name and never by host name, so an address can
// change, or lead through a proxy, without a new certificate. Keys are P-256,
// which every curl and browser accepts.
package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// A Role is what a certificate's holder may do.
type Role string

// The roles. A certificate has exactly one, so a node's cannot write records.
const (
	Node      Role = "node"
	Sealer    Role = "sealer"
	Archive   Role = "archive"
	Publisher Role = "publisher"
	Operator  Role = "operator"
)

const (
	uriScheme  = "shardroot"
	uriVersion = "v1"
)

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`)

// An Identity is what a certificate says of its holder.
type Identity struct {
	Role Role
	Name string // for a node or a sealer, its number

	// These limit a publisher. Without Prefixes it may write every key, and
	// with a zero WritesPerSecond at any rate.
	Prefixes        [][]byte
	WritesPerSecond uint32
	// CreateOnly lets it add records, but never change or delete one.
	CreateOnly bool
}

// PeerIdentity returns the identity of a node or a sealer.
func PeerIdentity(p wire.Peer) Identity {
	if p.IsSealer() {
		return Identity{Role: Sealer, Name: strconv.Itoa(p.Number())}
	} else if p.IsArchive() {
		return Identity{Role: Archive, Name: strconv.Itoa(p.Number())}
	}
	return Identity{Role: Node, Name: strconv.Itoa(p.Number())}
}

// Peer returns the node or sealer that id names, or zero if it names neither.
func (id Identity) Peer() wire.Peer {
	n, err := strconv.ParseInt(id.Name, 10, 31)
	switch {
	case err != nil || n < 1 || strconv.Itoa(int(n)) != id.Name:
		return 0
	case id.Role == Node:
		return wire.Node(int(n))
	case id.Role == Sealer:
		return wire.Sealer(int(n))
	case id.Role == Archive:
		return wire.Archive(int(n))
	}
	return 0
}

// MayWrite reports whether id is a publisher with a right to make w.
func (id Identity) MayWrite(w *wire.Write) bool {
	if id.Role != Publisher || id.CreateOnly && (w.Delete || w.Condition != wire.IfAbsent) {
		return false
	}
	covers := func(prefix []byte) bool { return bytes.HasPrefix(w.Key, prefix) }
	return len(id.Prefixes) == 0 || slices.ContainsFunc(id.Prefixes, covers)
}

// MayCommit reports whether id may make every write of a transaction. Anyone may check any key.
func (id Identity) MayCommit(t *wire.Txn) bool {
	for i := range t.Ops {
		if w := t.Ops[i].Write(t.ID); t.Ops[i].Kind != wire.OpCheck && !id.MayWrite(&w) {
			return false
		}
	}
	return true
}

func (id Identity) String() string { return string(id.Role) + "-" + id.Name }

// Validate returns why no certificate can name id, or nil.
func (id Identity) Validate() error {
	switch {
	case !slices.Contains([]Role{Node, Sealer, Archive, Publisher, Operator}, id.Role):
		return fmt.Errorf("unknown role %q", id.Role)
	case !validName.MatchString(id.Name):
		return fmt.Errorf("the name %q is not 1 to 64 letters, digits and ._@-", id.Name)
	case id.serves() && id.Peer() == 0:
		return fmt.Errorf("a %s has a number from 1, not %q", id.Role, id.Name)
	case id.Role != Publisher && (len(id.Prefixes) > 0 || id.WritesPerSecond > 0 || id.CreateOnly):
		return errors.New("only a publisher has limits on its writes")
	}
	return nil
}

func (id Identity) serves() bool { return id.Role == Node || id.Role == Sealer || id.Role == Archive }

func (id Identity) uri() *url.URL {
	query := url.Values{}
	for _, prefix := range id.Prefixes {
		query.Add("prefix", hex.EncodeToString(prefix))
	}
	if id.WritesPerSecond > 0 {
		query.Set("rate", strconv.FormatUint(uint64(id.WritesPerSecond), 10))
	}
	if id.CreateOnly {
		query.Set("only", "create")
	}
	return &url.URL{Scheme: uriScheme, Host: uriVersion, Path: "/" + string(id.Role) + "/" + id.Name, RawQuery: query.Encode()}
}

// parseURI accepts only what uri would write. A limit that this version does
// not know is therefore refused, and never ignored.
func parseURI(u *url.URL) (Identity, error) {
	role, name, _ := strings.Cut(strings.TrimPrefix(u.Path, "/"), "/")
	id := Identity{Role: Role(role), Name: name}
	query := u.Query()
	id.CreateOnly = query.Has("only")
	for _, text := range query["prefix"] {
		if prefix, err := hex.DecodeString(text); err == nil {
			id.Prefixes = append(id.Prefixes, prefix)
		}
	}
	if rate, err := strconv.ParseUint(query.Get("rate"), 10, 32); err == nil {
		id.WritesPerSecond = uint32(rate)
	}
	if id.Validate() != nil || id.uri().String() != u.String() {
		return Identity{}, fmt.Errorf("pki: %q is not an identity", u)
	}
	return id, nil
}

// IdentityOf returns what a certificate claims. It checks no signature.
func IdentityOf(cert *x509.Certificate) (Identity, error) {
	if len(cert.URIs) != 1 {
		return Identity{}, fmt.Errorf("pki: the certificate names %d identities, want 1", len(cert.URIs))
	}
	id, err := parseURI(cert.URIs[0])
	if err == nil && isDeputy(cert.Issuer) && !id.serves() {
		return Identity{}, fmt.Errorf("pki: only the authority itself can certify %v", id)
	}
	return id, err
}

// ErrAnonymous means that the other end showed no certificate.
var ErrAnonymous = errors.New("pki: no certificate was shown")

// Remote returns who is at the other end of a connection that was made with
// one of this package's configurations. A nil state, as plain HTTP has, is anonymous.
func Remote(state *tls.ConnectionState) (Identity, error) {
	if state == nil || !state.HandshakeComplete || len(state.PeerCertificates) == 0 {
		return Identity{}, ErrAnonymous
	}
	return IdentityOf(state.PeerCertificates[0])
}
