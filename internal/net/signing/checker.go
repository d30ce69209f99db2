package signing

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"hash/maphash"
	"sync"
	"time"

	"filippo.io/edwards25519"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
)

// A miss in a Checker's caches costs time and nothing else.
const (
	// It keeps publishers in three quarters of its memory, and of many more only that they are certified.
	// That spares two P-256 checks, which take ten times as long as to read a certificate again. These are the bytes of an entry.
	publisherBytes, certifiedBytes = 1280, 80
	// keptRoots covers the seconds in which a group's writes reach a node. They take up to 2 MiB more.
	keptRoots = 8192
)

// A Publisher is a wire.Signer whose certificate and voucher have been checked.
type Publisher struct {
	pki.Identity
	Expires time.Time
	// Fingerprints are those of its key and of its name, either of which may be revoked.
	Fingerprints [2]wire.Hash
	// CertificateHash names it in the list of those who need not sign.
	CertificateHash wire.Hash

	checker *Checker
	signer  wire.Signer
	key     *edwards25519.Point // nil if its writes are unsigned
}

// Signs reports whether the publisher's writes were signed. If not, they show only
// that somebody has seen its certificate.
func (p *Publisher) Signs() bool { return p.key != nil }

// Signer returns the Checker's own copy, which is the same for all the publisher's writes.
func (p *Publisher) Signer() *wire.Signer { return &p.signer }

// A Checker finds out who made writes. Its verdict on a write depends only on that
// write and its proof, so all replicas agree. It is safe for concurrent use.
type Checker struct {
	authority  *x509.Certificate
	registry   wire.Hash
	seed       maphash.Seed
	publishers cache[uint64, *Publisher]
	certified  cache[wire.Hash, struct{}] // by the hash of the whole signer, since a publisher could make two collide in half of it
	roots      cache[uint64, *signedRoot] // by their nameOf
}

// A signedRoot is all that the test of a group's signature depends on. It includes
// the signature itself, since a primary must not pass on a bad one for a root that
// it happens to know.
type signedRoot struct {
	group wire.Group // with its Publisher's own copy of the Signer
	root  treeHash
}

// NewChecker returns a checker for the publishers of an authority, whose certificate
// is in PEM. It takes up to about memoryBytes, and that only once it has heard from so many.
func NewChecker(authority []byte, memoryBytes int64) (*Checker, error) {
	cert, err := pki.ParseCertificate(authority)
	if err != nil {
		return nil, err
	}
	c := &Checker{authority: cert, registry: pki.Fingerprint(cert), seed: maphash.MakeSeed()}
	c.publishers.size, c.certified.size = int(memoryBytes*3/4/publisherBytes), int(memoryBytes/4/certifiedBytes)
	c.roots.size = keptRoots
	return c, nil
}

// Publisher returns who s names, or nil if the authority has not certified it.
func (c *Checker) Publisher(s *wire.Signer) *Publisher {
	if p, ok := s.Checked().(*Publisher); ok && s == &p.signer && p.checker == c {
		return p
	}
	// Each ends in a signature, which tells it from the others.
	const tellingBytes = 16
	name := maphash.Bytes(c.seed, s.Certificate[max(0, len(s.Certificate)-tellingBytes):]) +
		maphash.Bytes(c.seed, s.Voucher[max(0, len(s.Voucher)-tellingBytes):])
	p, ok := c.publishers.get(name)
	if ok && p.signer.Equal(s) {
		return p
	}
	if p = c.certify(s); p != nil {
		c.publishers.put(name, p)
	}
	return p
}

func (c *Checker) certify(s *wire.Signer) *Publisher {
	// The copy lets go of the message that s came in.
	spelled := codec.Append(make([]byte, 0, len(s.Certificate)+len(s.Key)+len(s.Voucher)+2*binary.MaxVarintLen32), s)
	p, hash := &Publisher{checker: c}, wire.Hash(sha256.Sum256(spelled))
	if codec.Decode(spelled, &p.signer) != nil {
		return nil
	}
	cert, err := x509.ParseCertificate(p.signer.Certificate)
	if err != nil {
		return nil
	}
	if p.Identity, err = pki.IdentityOf(cert); err != nil || p.Role != pki.Publisher {
		return nil
	}
	if len(s.Voucher) > 0 {
		if p.key, err = new(edwards25519.Point).SetBytes(s.Key[:]); err != nil {
			return nil
		}
	}
	if _, known := c.certified.get(hash); !known {
		if cert.CheckSignatureFrom(c.authority) != nil ||
			p.Signs() && (anyoneSignsFor(p.key) || cert.CheckSignature(x509.ECDSAWithSHA256, voucherMessage(&s.Key), s.Voucher) != nil) {
			return nil
		}
		c.certified.put(hash, struct{}{})
	}
	p.signer.SetChecked(p)
	p.Expires, p.CertificateHash = cert.NotAfter, sha256.Sum256(cert.Raw)
	p.Fingerprints = [2]wire.Hash{pki.Fingerprint(cert), p.Fingerprint()}
	return p
}

// anyoneSignsFor reports whether a key has small order, so that one signature fits every message.
func anyoneSignsFor(key *edwards25519.Point) bool {
	return new(edwards25519.Point).MultByCofactor(key).Equal(edwards25519.NewIdentityPoint()) == 1
}

// A groupCheck is the test of one signature on one root.
type groupCheck struct {
	signedRoot
	publisher *Publisher
	equation  *equation // nil unless the signature had to be verified
	good      bool
}

// Check returns the publisher of each write, or nil if the write's proof is false, its id is another's, or
// the certificate gives no right to it. Every write must have a proof. Whether the certificate
// is still in force, and whether the deadline has passed, is for the caller to judge.
// Check changes nothing that it is given, so concurrent calls may share groups.
func (c *Checker) Check(writes []*wire.Write) []*Publisher {
	return checkLeaves(c, writes, func(p *Publisher, w *wire.Write) bool { return p.MayWrite(w) })
}

// CheckTxns is Check for parts of transactions. A part passes only if it is signed, and its
// publisher may make all the transaction's writes, so every shard reaches the same verdict.
func (c *Checker) CheckTxns(parts []*wire.Txn) []*Publisher {
	return checkLeaves(c, parts, func(p *Publisher, t *wire.Txn) bool { return p.Signs() && p.MayCommit(t) })
}

// A checking is the state of one call of checkLeaves.
type checking struct {
	*Checker
	byName    map[uint64]*groupCheck
	bySigner  map[*wire.Signer]*Publisher
	equations []*equation
}

var checkings = sync.Pool{New: func() any {
	return &checking{byName: map[uint64]*groupCheck{}, bySigner: map[*wire.Signer]*Publisher{}}
}}

// keptChecks is the size up to which a checking's maps are quick to clear.
const keptChecks = 256

func (c *checking) release() {
	if max(len(c.byName), len(c.bySigner)) <= keptChecks {
		clear(c.byName)
		clear(c.bySigner)
		c.Checker, c.equations = nil, nil
		checkings.Put(c)
	}
}

func checkLeaves[L wire.Leaf](checker *Checker, writes []L, allowed func(*Publisher, L) bool) []*Publisher {
	c := checkings.Get().(*checking)
	defer c.release()
	c.Checker = checker
	roots, checks := climb(writes), make([]*groupCheck, len(writes))
	for i, w := range writes {
		switch proof := w.LeafProof(); {
		case !wellFormed(proof):
		case i > 0 && checks[i-1] != nil && proof.Group == writes[i-1].LeafProof().Group && roots[i] == roots[i-1]:
			checks[i] = checks[i-1]
		default:
			checks[i] = c.checkOf(proof.Group, roots[i])
		}
	}
	solve(c.equations)

	publishers := make([]*Publisher, len(writes))
	for i, check := range checks {
		if check == nil {
			continue
		}
		if e := check.equation; e != nil {
			if check.good, check.equation = e.holds, nil; check.good && check.mayRecur() {
				c.roots.put(c.nameOf(&check.signedRoot), new(check.signedRoot))
			}
		}
		if check.good && check.maySign(writes[i].LeafID()) && allowed(check.publisher, writes[i]) {
			publishers[i] = check.publisher
		}
	}
	return publishers
}

// maySign reports whether the group may have a write with that id. A bound one ends with its owner's
// last deadline: nobody else can sign it again, and no primary can pass it off as unsigned.
func (c *groupCheck) maySign(id *wire.RequestID) bool {
	return !id.Bound || c.publisher.Signs() && c.group.Deadline != 0 && owns(c.group.Signer, id)
}

// nameOf returns a short name for s, which another may have too.
func (c *Checker) nameOf(s *signedRoot) uint64 {
	return maphash.Bytes(c.seed, s.group.Signature[:]) + maphash.Bytes(c.seed, s.root[:])
}

// mayRecur is false for a group of one write, which is not seen again.
func (s *signedRoot) mayRecur() bool { return s.group.Depth > 0 }

// checkOf returns the check of a group's signature on a root, or nil if its signer is no publisher.
// It settles a new one if it can, and otherwise sets up its equation.
func (c *checking) checkOf(g *wire.Group, root treeHash) *groupCheck {
	p, met := c.bySigner[g.Signer]
	if !met {
		p = c.Publisher(g.Signer)
		c.bySigner[g.Signer] = p
	}
	if p == nil {
		return nil
	}
	signed := signedRoot{*g, root}
	signed.group.Signer = &p.signer
	name := c.nameOf(&signed)
	if check := c.byName[name]; check != nil && check.signedRoot == signed {
		return check
	}
	check := &groupCheck{signedRoot: signed, publisher: p, good: p.key == nil}
	if c.byName[name] = check; !check.good && signed.mayRecur() {
		known, ok := c.roots.get(name)
		check.good = ok && *known == signed
	}
	if check.good {
		return check
	}
	var room [128]byte
	if e := new(equation); e.set(p, appendGroupMessage(room[:0], &c.registry, g, &root), &g.Signature) {
		check.equation, c.equations = e, append(c.equations, e)
	}
	return check
}
