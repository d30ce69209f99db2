package chronicler

import (
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/chronicle"
	"github.com/shardroot/shardroot/internal/sealer/signing"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/verify"
)

// This file mends one block of the root log from the parts that each sealer has.
// What is lost of one epoch holds up no other.

// fillBlock checks a block, fetches what is missing from it, and notes the gap that
// remains. It reports whether it had to ask anyone.
func (r *round) fillBlock(block uint64) (fetched bool, _ error) {
	first := block * chronicle.BlockEpochs
	own, err := r.roots.Check(first, max(first, min(first+chronicle.BlockEpochs, r.state.Epoch)))
	if err != nil {
		return false, err
	}
	var missing []uint64
	for i := range own {
		if !own[i].Whole() {
			missing = append(missing, first+uint64(i))
		}
	}
	// Each peer is asked once, for the rest of what is missing when it is first needed.
	offers := map[wire.Peer]func(epoch uint64) *wire.StoredRoot{}
	offer := func(p wire.Peer, epoch uint64) *wire.StoredRoot {
		if offers[p] == nil {
			offers[p] = r.fetchRoots(p, epoch, missing[len(missing)-1]+1)
		}
		return offers[p](epoch)
	}
	var remains gap
	mended := 0
	for _, epoch := range missing {
		root := &own[epoch-first]
		switch sources, err := r.fillRoot(epoch, root, offer); {
		case durable.IsUnreadable(err) && !errors.Is(err, chronicle.ErrSync):
			// A write into a bad sector fails as the read did, which must not keep a voter down.
			remains.lack = remains.lack.And(wire.Lack{What: fmt.Sprintf("its disk cannot store the root of epoch %d: %v", epoch, err)})
		case err != nil:
			return false, err
		case epoch >= r.due:
		case root.Whole():
			mended++
		case len(sources) == 0:
			remains.lost++
		default:
			remains.lack = remains.lack.And(wire.Lacking(fmt.Sprintf("it lacks the root of epoch %d", epoch), sources))
		}
	}
	if mended > 0 {
		r.found.more = true
		r.env.Log().Info("fetched roots that were damaged or missing", "count", mended, "from_epoch", missing[0])
	}
	if r.survey.gaps[block] = remains; remains.lack.What == "" && remains.lost == 0 {
		delete(r.survey.gaps, block)
	}
	return len(offers) > 0, nil
}

// fetchRoots asks p for some epochs. The function returns nil for those of which p has said nothing.
func (r *round) fetchRoots(p wire.Peer, first, end uint64) func(epoch uint64) *wire.StoredRoot {
	reply, err := wire.As[*wire.RootsReply](r.call(p, &wire.RootsRequest{From: first, Count: end - first}))
	return func(epoch uint64) *wire.StoredRoot {
		if err != nil || epoch-first >= uint64(len(reply.Roots)) {
			return nil
		}
		return &reply.Roots[epoch-first]
	}
}

// fillRoot adds to root what the sealers have of it, and stores that. If it is still
// not whole, the result says who may have more.
func (r *round) fillRoot(epoch uint64, root *wire.StoredRoot, offer func(wire.Peer, uint64) *wire.StoredRoot) (sources []wire.Peer, _ error) {
	m := rootMend{Chronicler: r.Chronicler, epoch: epoch, root: root}
	if root.Unread {
		sources = append(sources, r.self)
	}
	m.take(new(*root))
	for _, p := range r.peers {
		if root.Whole() {
			break
		}
		other := offer(p, epoch)
		if other == nil || other.Unread {
			sources = append(sources, p)
		}
		if other != nil {
			m.take(other)
		}
	}
	if !m.changed {
		return sources, nil
	}
	return sources, r.roots.Mend(epoch, root)
}

// A rootMend puts one epoch together.
type rootMend struct {
	*Chronicler
	epoch   uint64
	root    *wire.StoredRoot
	tally   *signing.Tally // once the header and the log before it are known
	changed bool
}

// take adds the parts of one sealer's copy. With a header and the log before it, the
// hashes are computed and the signatures checked. Where one of those is lost nothing
// can be checked, and the remains are copied, since later epochs are proven by them.
func (m *rootMend) take(other *wire.StoredRoot) {
	root := m.root
	if len(other.Hashes) != len(root.Hashes) || root.HasHeader && other.HasHeader && (other.Root != root.Root || other.UnixMilli != root.UnixMilli) {
		return
	}
	if m.tally == nil && other.HasHeader {
		if head, err := m.roots.Head(m.epoch, &other.LoggedRoot); err == nil {
			parts, err := chronicle.Parts(head)
			if err != nil || !root.HasHeader && !m.vouchedFor(head.Checkpoint(), other.Signatures) {
				return
			}
			m.changed = m.changed || !root.HasHeader || !slices.Equal(root.Hashes, parts.Hashes)
			root.Hashes, m.tally = parts.Hashes, m.signer.Tally(head)
		}
	}
	if other.HasHeader && !root.HasHeader {
		root.Root, root.UnixMilli, root.HasHeader, m.changed = other.Root, other.UnixMilli, true, true
	}
	for i, hash := range other.Hashes {
		if root.Hashes[i] == (wire.Hash{}) && hash != root.Hashes[i] {
			root.Hashes[i], m.changed = hash, true
		}
	}
	signatures := other.Signatures
	if m.tally != nil {
		m.tally.Add(signatures...)
		signatures = m.tally.Signatures()
	}
	if len(root.Signatures) == 0 && len(signatures) == m.roots.Majority(m.epoch) {
		root.Signatures, m.changed = signatures, true
	}
}

// vouchedFor reports whether a header that continues the stored log to checkpoint may be stored and
// signed. Sealers sign only what is committed, so one good signature shows that it is (R4).
// A sealer that joined later has none to give if those are lost, and its word must do.
func (c *Chronicler) vouchedFor(checkpoint verify.Checkpoint, signatures []wire.Signature) bool {
	return len(signatures) == 0 || slices.ContainsFunc(signatures, func(signature wire.Signature) bool {
		return rootlog.Signed(c.signer.Key(), checkpoint, verify.Signature(signature))
	})
}

// AnswerRoots answers another sealer's request, from the epochs that have been written.
// Where it lacks a majority's signatures, it gives its own.
func (c *Chronicler) AnswerRoots(r *wire.RootsRequest) *wire.RootsReply {
	end := c.chronicledEnd.Load()
	if r.From >= end {
		return new(wire.RootsReply)
	}
	roots := c.roots.Read(r.From, r.From+min(end-r.From, r.Count, chronicle.BlockEpochs))
	for i := range roots {
		if root := &roots[i]; root.HasHeader && root.Signatures == nil {
			if head, err := c.roots.Head(r.From+uint64(i), &root.LoggedRoot); err == nil {
				root.Signatures = c.signer.Tally(head).Signatures()
			}
		}
	}
	return &wire.RootsReply{Roots: roots}
}
