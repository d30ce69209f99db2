package history

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/tools/audit"
	"github.com/shardroot/shardroot/verify"
)

// auditBatch is how many audits are added up at once.
const auditBatch = 16

// A rootLog is all that any node has shown of the log of roots.
type rootLog struct {
	headers     map[uint64]verify.Header
	checkpoints map[uint64]tlog.Hash // by size
	links       []link
}

// A link is a node's proof that a checkpoint extends the log of oldSize leaves.
type link struct {
	node    string
	oldSize uint64
	newer   verify.Checkpoint
	proof   []tlog.Hash
}

func newRootLog() rootLog {
	return rootLog{headers: map[uint64]verify.Header{}, checkpoints: map[uint64]tlog.Hash{}}
}

func (r *run) takeRoot(root *Root) {
	signed, err := r.key.CheckSignedRoot(root.Signed)
	if err == nil && signed.Epoch != root.Epoch {
		err = fmt.Errorf("it is that of epoch %d", signed.Epoch)
	}
	if err != nil {
		r.violatef(BadProof, "line %d: the root of epoch %d from %s: %v", r.line, root.Epoch, root.Node, err)
		return
	}
	// The first root that the client fetched starts the span that must have no gap.
	if r.last = max(r.last, root.Epoch); r.first == 0 && root.Node == "" {
		r.first = root.Epoch
	}
	l := &r.roots
	if known, ok := l.headers[root.Epoch]; !ok {
		l.headers[root.Epoch] = signed.Header
	} else if !bytes.Equal(known.Leaf(), signed.Leaf()) {
		r.violatef(Fork, "line %d: epoch %d has root %v of %v, and from %s root %v of %v",
			r.line, root.Epoch, known.Root, known.Time, root.Node, signed.Root, signed.Time)
	}
	if known, ok := l.checkpoints[signed.Checkpoint.Size]; !ok {
		l.checkpoints[signed.Checkpoint.Size] = signed.Checkpoint.Hash
	} else if known != signed.Checkpoint.Hash {
		r.violatef(Fork, "line %d: %s shows a second root log of size %d", r.line, root.Node, signed.Checkpoint.Size)
	}
	if root.OldSize > 0 {
		proof := make([]tlog.Hash, len(root.Consistency))
		for i, hash := range root.Consistency {
			copy(proof[i][:], hash)
		}
		l.links = append(l.links, link{root.Node, root.OldSize, signed.Checkpoint, proof})
	}
}

func (c *checker) checkRootLog() {
	for _, l := range c.roots.links {
		if hash, ok := c.roots.checkpoints[l.oldSize]; ok {
			if err := verify.CheckConsistency(verify.Checkpoint{Size: l.oldSize, Hash: hash}, l.newer, l.proof); err != nil {
				c.violatef(Fork, "%s does not show that the root log of size %d extends that of %d: %v", l.node, l.newer.Size, l.oldSize, err)
			}
		}
	}
	epochs := slices.Sorted(maps.Keys(c.roots.headers))
	c.Epochs = len(epochs)
	for i := 1; i < len(epochs); i++ {
		gap := c.roots.headers[epochs[i]].Time.Sub(c.roots.headers[epochs[i-1]].Time)
		if gap <= 0 {
			c.violatef(Fork, "epoch %d is no later than epoch %d", epochs[i], epochs[i-1])
		} else if epochs[i-1] > 0 && epochs[i] == epochs[i-1]+1 && c.roots.headers[epochs[i]].Time.After(c.started) {
			// A recorder also collects the roots from before its time.
			c.MaxRootGapMs = max(c.MaxRootGapMs, gap.Milliseconds())
		}
	}
}

// checkGaps requires a root for each epoch of the run, and for each that an answer named.
func (r *run) checkGaps() {
	for epoch := r.first; epoch <= r.last; epoch++ {
		if _, ok := r.roots.headers[epoch]; !ok {
			r.violatef(Gap, "epoch %d has no root, though %d was reached", epoch, r.last)
			break
		}
	}
	for _, p := range r.unverified {
		r.violatef(Gap, "line %d: %s answered for epoch %d, which has no root", p.line, p.Node, p.Epoch)
	}
	for _, a := range r.audits.unverified {
		r.violatef(Gap, "%s gave commitments for epoch %d, which has no root", a.Node, a.Epoch)
	}
}

// auditState follows a run's audits.
type auditState struct {
	unverified []*Audit
	epoch      uint64                       // of the last
	shards     map[uint32]client.Commitment // of the last
	recounts   map[uint32]*audit.Recount
}

func (r *run) takeAudit(a *Audit) {
	s := &r.audits
	s.epoch, s.shards, s.recounts = a.Epoch, map[uint32]client.Commitment{}, map[uint32]*audit.Recount{}
	for _, c := range a.Shards {
		s.shards[c.Shard] = c.forClient()
	}
	r.watchFrozen()
	if s.unverified = append(s.unverified, a); len(s.unverified)%auditBatch == 0 {
		r.verifyAudits()
	}
}

// verifyAudits adds up each audit whose root is known by now.
func (r *run) verifyAudits() {
	var ready []*Audit
	r.audits.unverified = slices.DeleteFunc(r.audits.unverified, func(a *Audit) bool {
		_, known := r.roots.headers[a.Epoch]
		if known {
			ready = append(ready, a)
		}
		return known
	})
	errs := inParallel(ready, func(a *Audit) error {
		shards := make([]client.Commitment, len(a.Shards))
		for i := range shards {
			shards[i] = a.Shards[i].forClient()
		}
		return audit.CheckCommitments(r.key.Params(), r.roots.headers[a.Epoch].Root, shards)
	})
	for i, err := range errs {
		if r.Audits++; err != nil {
			r.violatef(WrongSum, "the commitments of epoch %d from %s: %v", ready[i].Epoch, ready[i].Node, err)
		}
	}
}

func (r *run) takePages(p *Pages) error {
	s := &r.audits
	commitment, ok := s.shards[p.Shard]
	if !ok {
		return fmt.Errorf("pages of shard %d, which is not in the last audit", p.Shard)
	}
	if p.First {
		s.recounts[p.Shard] = audit.NewRecount(r.key.Params(), commitment.Shard, true)
	}
	recount := s.recounts[p.Shard]
	if recount == nil {
		return nil // It has failed already.
	}
	var err error
	for i := 0; i < len(p.Pages) && err == nil; i++ {
		err = recount.Add(&p.Pages[i])
	}
	if err == nil && p.Last {
		err = recount.Check(commitment.Data)
		r.ShardsRecounted++
	}
	if err != nil {
		r.violatef(WrongSum, "line %d: the records of shard %d at epoch %d from %s: %v", r.line, p.Shard, s.epoch, p.Node, err)
	}
	if err != nil || p.Last {
		delete(s.recounts, p.Shard)
	}
	return nil
}
