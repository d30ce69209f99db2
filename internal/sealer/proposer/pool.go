package proposer

import (
	"bytes"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/assert"
)

const (
	// maxClaims bounds one member's waiting attestations for one shard. In a full pool, a new one
	// takes the place of the oldest from minClaims on.
	minClaims, maxClaims = 2, 32
	// ownCandidates are part of each shard's working memory, so that no ordinary epoch fills the pool.
	ownCandidates = 3 * minClaims
	// candidateBytes is about what a candidate takes, with its terms.
	candidateBytes = 640
)

// A verdict says whether a primary's terms fit its data (condition 8).
type verdict uint8

const (
	unchecked verdict = iota
	good
	bad
)

// A candidate is an attestation that waits for its partner and for the seal.
type candidate struct {
	*wire.Attestation
	by      ledger.NodeBoot
	verdict verdict
	until   uint64 // the last epoch that a seal of it may follow (R17)
}

// A pool holds the candidates of each shard number.
type pool struct {
	shards []shardCandidates
	// count has the candidates beyond their shards' own. The pool is full once that reaches mostCandidates.
	count, mostCandidates int64
	// fresh counts the candidates that have come since the last call of unchecked.
	fresh int
}

func newPool(shards int, memoryBytes int64) pool {
	return pool{shards: make([]shardCandidates, shards), mostCandidates: memoryBytes / candidateBytes}
}

// BacklogBytes returns about the memory of the attestations that wait beyond those of an ordinary epoch, and of the transactions.
func (p *Proposer) BacklogBytes() int64 { return p.pool.count*candidateBytes + p.offers.HeldBytes() }

// shardCandidates are one shard's candidates, in order of arrival.
type shardCandidates struct {
	candidates []*candidate
	// Since the ledger last changed, pruned says that the dead candidates were dropped,
	// and seen that unchecked has nothing more to find.
	pruned, seen bool
}

// ledgerChanged has every candidate looked at afresh.
func (p *pool) ledgerChanged() {
	for i := range p.shards {
		p.shards[i].pruned, p.shards[i].seen = false, false
	}
}

// reject gives c a bad verdict, which may make another candidate its shard's best.
func (p *pool) reject(c *candidate) { c.verdict, p.shards[c.Shard].seen = bad, false }

// live reports whether c can be sealed now or after entries not yet applied here.
func (c *candidate) live(s *ledger.State, shard *ledger.Shard) bool {
	return c.Generation >= shard.Generation && c.Base.Seq >= shard.Cut.Seq && c.Head.Seq > c.Base.Seq && s.Epoch <= c.until &&
		(c.Date == 0 || c.Date > s.Epoch) && s.IsCurrent(c.by) && slices.Contains(shard.Members, c.by.Node)
}

// fits reports whether c continues the shard's sealed cut.
func (c *candidate) fits(shard *ledger.Shard) bool {
	return c.Generation == shard.Generation && c.Base == shard.Cut
}

// agrees reports whether two candidates name the same state.
func (c *candidate) agrees(d *candidate) bool {
	if c.Head != d.Head || c.Generation != d.Generation || c.Base != d.Base || c.Data != d.Data ||
		c.Judged != d.Judged || c.Date != d.Date || c.IDs != d.IDs || c.Merges != d.Merges || (c.Split == nil) != (d.Split == nil) {
		return false
	}
	return c.Split == nil || c.Split.Child == d.Split.Child && bytes.Equal(c.Split.At, d.Split.At) && c.Split.Data == d.Split.Data
}

func (p *pool) add(s *ledger.State, by ledger.NodeBoot, a *wire.Attestation, judgedLag uint64) {
	c, shard := &candidate{Attestation: a, by: by, until: a.Judged + judgedLag}, s.Shard(a.Shard)
	if shard == nil || !c.live(s, shard) {
		return
	}
	candidates := p.prune(s, shard)
	oldest, count := 0, 0
	for i, old := range slices.Backward(candidates) {
		if old.by != by {
			continue
		}
		if old.agrees(c) && (old.verdict == good || len(c.Terms) == 0) {
			return
		}
		if oldest, count = i, count+1; old.agrees(c) {
			count = maxClaims
			break
		}
	}
	if count >= maxClaims || count >= minClaims && p.count >= p.mostCandidates {
		candidates = slices.Delete(candidates, oldest, oldest+1)
	} else if len(candidates) >= ownCandidates {
		p.count++
	}
	p.fresh++
	c.Attestation = new(*a) // Otherwise it would keep all the others of its report.
	p.shards[a.Shard].candidates, p.shards[a.Shard].seen = append(candidates, c), false
}

// prune drops the shard's candidates that can never be sealed, and returns the rest.
func (p *pool) prune(s *ledger.State, shard *ledger.Shard) []*candidate {
	h := &p.shards[shard.Shard]
	if !h.pruned {
		p.count -= int64(max(0, len(h.candidates)-ownCandidates))
		h.candidates, h.pruned = slices.DeleteFunc(h.candidates, func(c *candidate) bool { return !c.live(s, shard) }), true
		p.count += int64(max(0, len(h.candidates)-ownCandidates))
		assert.That(p.count >= 0, "the pool counts every candidate that it drops")
	}
	return h.candidates
}

// best returns the highest candidate of the primary that another member agrees with,
// and that member's. It passes over bad candidates, those with a later date, and over unchecked ones if asked.
func (p *pool) best(s *ledger.State, shard *ledger.Shard, checkedOnly bool) (primary, backup *candidate) {
	if !shard.InRoot() {
		return nil, nil // Its candidates are pruned when the number has a shard again.
	}
	candidates := p.prune(s, shard)
	for _, c := range slices.Backward(candidates) {
		if c.by.Node != shard.Primary || !c.fits(shard) || c.Date > s.Epoch+1 || len(c.Terms) == 0 || c.verdict == bad ||
			checkedOnly && c.verdict != good || primary != nil && c.Head.Seq <= primary.Head.Seq {
			continue
		}
		if i := slices.IndexFunc(candidates, func(d *candidate) bool { return d.by.Node != c.by.Node && d.agrees(c) }); i >= 0 {
			primary, backup = c, candidates[i]
		}
	}
	return primary, backup
}

// unchecked returns the candidates that would be sealed now, if they were checked.
// Each must then get a verdict.
func (p *pool) unchecked(s *ledger.State) (candidates []*candidate) {
	p.fresh = 0
	for i, shard := range s.Shards {
		if len(p.shards[i].candidates) == 0 || p.shards[i].seen {
			continue
		}
		p.shards[i].seen = true
		if c, _ := p.best(s, shard, false); c != nil && c.verdict == unchecked {
			candidates = append(candidates, c)
		}
	}
	return candidates
}

// cuts returns the best checked cut of each shard that has one, by ascending number.
// It leaves out those with a batch that was judged before judgedFrom.
func (p *pool) cuts(s *ledger.State, judgedFrom uint64) (cuts []ledger.Cut) {
	cuts = make([]ledger.Cut, 0, len(s.Shards)-len(s.Spare))
	for number := range uint32(len(s.Shards)) {
		if cut, ok := p.cut(s, number); ok && cut.Judged >= judgedFrom {
			cuts = append(cuts, cut)
		}
	}
	return cuts
}

// cut returns the best checked cut of a shard, if it has one.
func (p *pool) cut(s *ledger.State, number uint32) (cut ledger.Cut, ok bool) {
	if len(p.shards[number].candidates) == 0 {
		return cut, false
	}
	c, backup := p.best(s, s.Shards[number], true)
	if c == nil {
		return cut, false
	}
	assert.That(c.verdict == good, "only a candidate whose terms were checked is sealed")
	sums := func(m *wire.Commitment) ledger.Sums { return ledger.Sums{Data: m.Data, Top: m.Terms[1:]} }
	cut = ledger.Cut{
		Shard: c.Shard, Generation: c.Generation, BaseSeq: c.Base.Seq, Head: c.Head,
		Primary: c.by, Backup: backup.by, Sums: sums(&c.Commitment), IDs: c.IDs, Judged: c.Judged, Date: c.Date, Merges: c.Merges,
	}
	if c.Split != nil {
		cut.Split = &ledger.Split{Child: c.Split.Child, At: c.Split.At, Sums: sums(&c.Split.Commitment)}
	}
	return cut, true
}

// awaitsDate reports whether a primary's cut waits for an epoch after the next.
func (p *pool) awaitsDate(s *ledger.State) bool {
	for i, shard := range s.Shards {
		later := func(c *candidate) bool { return c.Date > s.Epoch+1 && c.by.Node == shard.Primary && c.fits(shard) }
		if slices.ContainsFunc(p.shards[i].candidates, later) {
			return true
		}
	}
	return false
}

// attester returns the boot of node that attested cut, if one did.
func (p *pool) attester(cut *ledger.Cut, node wire.Peer) (ledger.NodeBoot, bool) {
	for _, c := range p.shards[cut.Shard].candidates {
		if c.by.Node == node && c.Head == cut.Head && c.Data == cut.Data {
			return c.by, true
		}
	}
	return ledger.NodeBoot{}, false
}
