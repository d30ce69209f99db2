package intake

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/signing"
	"github.com/shardroot/shardroot/internal/node/peers"
	"github.com/shardroot/shardroot/internal/node/reads"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/node/session"
	"github.com/shardroot/shardroot/internal/node/shards"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/spare"
)

// This file has a node see for itself who made each write (R17): as a primary
// before it takes the write, and as a backup before it attests the batch.

// checkBytesPerCore is the least of a check's bytes that are worth another core.
const checkBytesPerCore = 256 << 10

// patientBytes of batches have company enough.
const patientBytes = 512 << 10

// expiryGrace is for how long backups still accept a certificate that has expired.
// Their newest roots differ, and they must not refuse what an honest primary took.
const expiryGrace = 10 * time.Minute

var errForged = errors.New("a write is not signed by a publisher with a right to it")

// An Arrival is a batch from a peer, and what its check found.
type Arrival struct {
	wire.ProvenBatch
	From  *peers.Peer
	Epoch uint64 // that it knew on sending the batch

	Batch *replica.Batch
	Err   error // why there is no batch
	// Rated has who made each of its requests, if any of them has a rate.
	Rated   []*signing.Publisher
	Patient bool // as in wire.Replicate
}

// Signatures is the stage that parses and checks the batches of other nodes. One job
// runs at a time and takes all that gathered during the one before. That keeps the
// batches in order, and lets their signatures be verified together.
type Signatures struct {
	env     machine.Env
	session *session.Session
	shards  *shards.Table
	newest  func() reads.Newest
	checker *signing.Checker
	checked func(*Arrival)

	waiting []Arrival
	bytes   int64 // waiting or being checked
	running bool

	unsigned atomic.Pointer[[]wire.Allowance] // as in the newest notice
	// last is the signer that was looked up last. Most writes follow one of the same.
	last struct {
		signer    *wire.Signer
		publisher *signing.Publisher
	}
}

// NewSignatures returns the checks of a node. Newest returns the newest root that the read path
// serves, and checked is called on the loop for each batch that was added, in order.
func NewSignatures(
	env machine.Env, session *session.Session, table *shards.Table, checker *signing.Checker, newest func() reads.Newest, checked func(*Arrival),
) *Signatures {
	return &Signatures{env: env, session: session, shards: table, checker: checker, newest: newest, checked: checked}
}

// AllowUnsigned takes a notice's list of the certificates whose writes need no signature.
func (c *Signatures) AllowUnsigned(list []wire.Allowance) { c.unsigned.Store(&list) }

// Publisher returns whose a signer's certificate is, or nil if it is nobody's.
func (c *Signatures) Publisher(signer *wire.Signer) *signing.Publisher {
	return c.checker.Publisher(signer)
}

// screen hashes and checks the writes and parts that publishers sent. It refuses those that no
// backup would accept, and notes the others as valid. It may be called from anywhere.
func (c *Signatures) screen(requests []*request) {
	screenLeaves(requests, func(r *request) []wire.Write { return r.writes }, wire.HashWrites, c.checker.Check)
	screenLeaves(requests, func(r *request) []wire.Txn { return r.parts }, hashParts, c.checker.CheckTxns)
}

func hashParts(parts []*wire.Txn) {
	for _, part := range parts {
		part.Hash()
	}
}

// A leaf is a *wire.Write or a *wire.Txn.
type leaf[T any] interface {
	*T
	wire.Leaf
	Validate() error
	Hashed() bool
}

// screenLeaves is screen for one of the two kinds. A request has only one.
func screenLeaves[T any, L leaf[T]](
	requests []*request, of func(*request) []T, hash func([]L), check func([]L) []*signing.Publisher,
) {
	var leaves []L
	for _, r := range requests {
		sent := of(r)
		if len(sent) == 0 {
			continue
		}
		r.valid, leaves = make([]uint32, 0, len(sent)), slices.Grow(leaves, len(sent))
		for i := range sent {
			switch l := L(&sent[i]); {
			case l.Validate() != nil:
				r.refuse(i, wire.BadInput)
			case l.LeafProof().Group == nil:
				r.refuse(i, wire.Forbidden)
			default:
				leaves, r.valid = append(leaves, l), append(r.valid, uint32(i))
			}
		}
	}
	if len(leaves) == 0 {
		return
	}
	// The API has hashed those whose outcomes it is to prove.
	if slices.ContainsFunc(leaves, func(l L) bool { return !l.Hashed() }) {
		hash(leaves)
	}
	publishers := check(leaves)
	for _, r := range requests {
		if len(of(r)) == 0 {
			continue
		}
		signed := r.valid[:0]
		for j, i := range r.valid {
			p := publishers[j]
			if p == nil {
				r.refuse(int(i), wire.Forbidden)
				continue
			}
			// With one copy of a signer, a message to a backup spells it out once. Only this
			// request has the group, unless it stands in for missing signatures.
			if signed = append(signed, i); p.Signs() {
				leaves[j].LeafProof().Group.Signer = p.Signer()
			}
		}
		publishers, leaves, r.valid = publishers[len(r.valid):], leaves[len(r.valid):], signed
	}
}

// Add queues a batch from a peer.
func (c *Signatures) Add(a Arrival) {
	c.waiting = append(c.waiting, a)
	c.bytes += int64(len(a.Raw))
}

// Patient reports whether some batches wait, and all may wait for more.
func (c *Signatures) Patient() bool {
	return len(c.waiting) > 0 && c.bytes < patientBytes && !slices.ContainsFunc(c.waiting, func(a Arrival) bool { return !a.Patient })
}

// Start checks what has gathered, unless a check is under way.
func (c *Signatures) Start() {
	if c.running || len(c.waiting) == 0 {
		return
	}
	arrivals, cores := c.waiting, min(c.env.Cores(), 1+int(c.bytes/checkBytesPerCore))
	c.waiting, c.running = nil, true
	c.env.Go(machine.ClassFor(c.bytes), func() {
		shares := slices.Collect(slices.Chunk(arrivals, (len(arrivals)+cores-1)/cores))
		c.env.Parallel(len(shares), func(i int) { c.check(shares[i]) })
	}, func() {
		c.running = false
		for i := range arrivals {
			c.bytes -= int64(len(arrivals[i].Raw))
			c.checked(&arrivals[i])
			clear(arrivals[i].Proofs.Runs) // A backup passes none on.
		}
		assert.That(len(c.waiting) > 0 || c.bytes == 0, "the bytes of each checked batch are counted out")
		c.shards.Soon()
	})
}

var pathRooms spare.List[[]byte]

// check runs in a job. A batch whose proofs are false or missing is still
// kept, since it needs none if it turns out to be sealed already.
//
// A batch keeps no proof, since the paths are in memory that the next check uses again.
func (c *Signatures) check(arrivals []Arrival) {
	paths := pathRooms.Get()
	defer pathRooms.Put(paths)
	*paths = (*paths)[:0]
	var writes []*wire.Write
	var parts []*wire.Txn
	var decoded []*replica.Batch
	var proven []*Arrival
	for i := range arrivals {
		a := &arrivals[i]
		if a.Batch, a.Err = replica.Decode(a.Raw, a.From.ID); a.Err != nil {
			continue
		}
		decoded = append(decoded, a.Batch)
		// An honest primary leaves them out once it knows the batch to be sealed, which this
		// node may not know yet. So their lack keeps a batch from being attested, and is no fault.
		body := &a.Batch.Body
		if a.Batch.Evidence.Checked = a.Proofs.Unpack(paths, a.Batch.Requests(), body.Proof); !a.Batch.Evidence.Checked {
			for i := range a.Batch.Requests() {
				*body.Proof(i) = wire.WriteProof{}
			}
			continue
		}
		a.Batch.Evidence.Deadline = replica.EarliestDeadline(&a.Proofs)
		writes, parts = appendLeaves(writes, body.Writes()), appendLeaves(parts, body.Parts())
		proven = append(proven, a)
	}
	replica.Hash(decoded)
	ofWrites, ofParts := checkProven(writes, c.checker.Check), checkProven(parts, c.checker.CheckTxns)
	seen := map[*signing.Publisher]bool{}
	for _, a := range proven {
		batch := a.Batch
		n, m := len(batch.Body.Writes()), len(batch.Body.Parts())
		publishers := append(ofWrites[:n:n], ofParts[:m]...)
		if ofWrites, ofParts = ofWrites[n:], ofParts[m:]; slices.Contains(publishers, nil) {
			batch.Evidence.Fault = errForged
			continue
		}
		if slices.ContainsFunc(publishers, hasRate) {
			a.Rated = publishers
		}
		for _, p := range publishers[n:] {
			batch.Evidence.PartSigners = append(batch.Evidence.PartSigners, p.Signer())
		}
		clear(seen)
		for i, p := range publishers {
			if (i == 0 || p != publishers[i-1]) && !seen[p] {
				seen[p], batch.Evidence.Signers = true, append(batch.Evidence.Signers, p.Signer())
			}
		}
	}
}

func hasRate(p *signing.Publisher) bool { return p.WritesPerSecond > 0 }

func appendLeaves[T any](leaves []*T, of []T) []*T {
	leaves = slices.Grow(leaves, len(of))
	for i := range of {
		leaves = append(leaves, &of[i])
	}
	return leaves
}

// checkProven returns who made each leaf, and takes the proofs away again.
func checkProven[L wire.Leaf](leaves []L, check func([]L) []*signing.Publisher) []*signing.Publisher {
	if len(leaves) == 0 {
		return nil
	}
	publishers := check(leaves)
	for _, l := range leaves {
		*l.LeafProof() = wire.WriteProof{}
	}
	return publishers
}

// MustSign reports whether the node knows that the sealers do not list a certificate,
// given by its SHA-256, for unsigned writes. It may be called from anywhere.
func (c *Signatures) MustSign(certificate wire.Hash) bool {
	list := c.unsigned.Load()
	return list != nil && !allowed(*list, certificate, wire.NoEpoch-1)
}

func allowed(list []wire.Allowance, certificate wire.Hash, judged uint64) bool {
	return slices.ContainsFunc(list, func(a wire.Allowance) bool { return a.Hash == certificate && judged < a.Until })
}

// Standing implements replica.Host. It goes by the time of the newest root, since this node's own clock may be wrong.
func (c *Signatures) Standing(signer *wire.Signer, judged uint64) replica.Standing {
	last := &c.last
	if last.signer != signer {
		last.signer, last.publisher = signer, c.checker.Publisher(signer)
	}
	p := last.publisher
	if p == nil || c.session.Revocations().Had(p.Fingerprints[0], judged) || c.session.Revocations().Had(p.Fingerprints[1], judged) {
		return replica.Barred
	}
	if list := c.unsigned.Load(); !p.Signs() && (list == nil || !allowed(*list, p.CertificateHash, judged)) {
		if judged+wire.AllowanceMemory < c.session.Epoch() {
			return replica.Expired // It may have been allowed then, so nobody is blamed.
		}
		return replica.Barred
	}
	newest := c.newest()
	switch over := newest.Time.Sub(p.Expires); {
	case newest.Time.IsZero(), newest.Hearsay:
		return replica.Undated
	case over > expiryGrace:
		return replica.Expired
	case over > 0:
		return replica.Expiring
	}
	return replica.InForce
}
