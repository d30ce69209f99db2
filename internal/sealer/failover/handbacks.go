package failover

import (
	"cmp"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/failover/rule"
	"github.com/shardroot/shardroot/internal/sealer/health"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// This file returns shards to their preferred members, and takes them from unfit primaries.

const (
	// steadyEpochs is how long a node is up before it gets its shards back.
	steadyEpochs = 2
	// A shard's handbacks are at least minHandbackGap beats apart. The gap doubles
	// up to maxHandbackGap while they do not last, as when the preferred member
	// reaches the sealers but not its backups.
	minHandbackGap = 4
	maxHandbackGap = 256
	// A primary that must go gets maxOutrun seals before one leaves out its cut, so
	// that a member who is always the last to attest can take over.
	maxOutrun = 2
)

// A handback is a shard's last one.
type handback struct {
	to                 wire.Peer
	epoch, gap, outrun uint64
}

// An Attester returns the boot of node that attested cut, if one did.
type Attester func(cut *ledger.Cut, node wire.Peer) (ledger.NodeBoot, bool)

// HandBacks returns up to most changes of primary to go with a seal. It takes a cut out of the seal if that keeps
// a primary which must go ahead of the member that is to replace it. The seal has the planner's changes already.
func (a *Arbiter) HandBacks(seal *ledger.Seal, attester Attester, most int, now time.Duration) (handbacks []ledger.Change) {
	a.review(now)
	preferring := map[uint32]wire.Peer{}
	for _, c := range seal.Changes {
		if c.Kind == ledger.Prefer {
			preferring[c.Shard] = c.Node
		}
	}
	for number, shard := range a.state.Shards {
		switch next := preferring[uint32(number)]; {
		case shard == nil || len(handbacks) >= most:
		case next != 0 && next != shard.Members[0]:
			// It would rather have a beat to make its terms, but writes are late meanwhile.
			if shard.Primary != 0 && a.rescues(shard, next) && a.mayTakeOver(shard, next) {
				handbacks = a.handBack(handbacks, shard, next, seal, attester, now)
			}
		case a.state.IsFaulty(shard.Members[0]):
			handbacks = a.preferAnother(handbacks, shard)
		case shard.Primary == 0 || shard.Primary == shard.Members[0] && a.unfitness(shard, shard.Primary) == 0:
		case a.mayTakeOver(shard, shard.Members[0]):
			handbacks = a.handBack(handbacks, shard, shard.Members[0], seal, attester, now)
		case a.unfitness(shard, shard.Primary) > 0:
			// The preferred member would relieve it, but is down or unfit itself.
			if i := slices.IndexFunc(shard.Members, func(p wire.Peer) bool { return a.mayTakeOver(shard, p) }); i >= 0 {
				handbacks = append(handbacks, ledger.Change{Kind: ledger.Prefer, Shard: shard.Shard, Generation: shard.Generation, Node: shard.Members[i]})
			}
		}
	}
	return handbacks
}

// mayTakeOver reports whether p is steady, and either fit to lead, or fitter than the primary and the best that there is.
func (a *Arbiter) mayTakeOver(shard *ledger.Shard, p wire.Peer) bool {
	steady := func(p wire.Peer) bool { return a.health.Steady(a.state, p) >= steadyEpochs*a.interval }
	unfitness := a.unfitness(shard, p)
	fitter := func(other wire.Peer) bool { return a.unfitness(shard, other) < unfitness && steady(other) }
	return steady(p) && (unfitness == 0 || unfitness < a.unfitness(shard, shard.Primary) && !slices.ContainsFunc(shard.Members, fitter))
}

// mustGo reports whether a shard's primary is unfit, or holds up the move of its own replica.
func (a *Arbiter) mustGo(shard *ledger.Shard) bool {
	return a.unfitness(shard, shard.Primary) > 0 || a.state.Node(shard.Primary).Standing != ledger.Active ||
		len(shard.Learners) > 0 && a.health.Outgoing(shard.Shard) == shard.Primary
}

// rescues reports whether a shard's primary is behind, and p far from it.
func (a *Arbiter) rescues(shard *ledger.Shard, p wire.Peer) bool {
	return a.health.Delay(shard.Primary) > health.Behind && a.health.Delay(p) <= health.Slow
}

// awaitsChecks reports whether the preferred member is too early in its start to lead a shard. Readers ask the primary first,
// so it is not to be one that cannot prove yet, unless neither can. And their work would delay its other checks.
func (a *Arbiter) awaitsChecks(shard *ledger.Shard, preferred wire.Peer) bool {
	return a.health.Lag(preferred, shard.Shard).Unchecked && !a.health.Lag(shard.Primary, shard.Shard).Unchecked ||
		a.health.Starting(preferred) && !a.health.Starting(shard.Primary)
}

// preferAnother appends the change that puts a member who is not faulty first, so that
// a faulty node loses all its shards and gets none back. It keeps a primary who is not.
func (a *Arbiter) preferAnother(changes []ledger.Change, shard *ledger.Shard) []ledger.Change {
	for _, member := range append([]wire.Peer{shard.Primary}, shard.Members...) {
		if member != 0 && !a.state.IsFaulty(member) {
			return append(changes, ledger.Change{Kind: ledger.Prefer, Shard: shard.Shard, Generation: shard.Generation, Node: member})
		}
	}
	return changes
}

// handBack appends the change that makes the preferred member primary, if that
// member holds the cut that seal leaves the shard at.
func (a *Arbiter) handBack(changes []ledger.Change, shard *ledger.Shard, preferred wire.Peer, seal *ledger.Seal, attester Attester, now time.Duration) []ledger.Change {
	state, last := a.state, a.handbacks[shard.Shard]
	// The gap speaks against one member alone, and even that one is better than an unfit primary.
	if last.to != preferred || a.unfitness(shard, shard.Primary) > 0 {
		last.gap = min(last.gap, minHandbackGap)
	}
	if state.BeatsSince(last.epoch) < last.gap {
		return changes
	}
	if a.awaitsChecks(shard, preferred) && !a.mustGo(shard) {
		return changes
	}
	nodeBoot, holds := a.health.Holds(state, shard.Shard, preferred)
	seq := shard.Cut.Seq
	i, outruns := slices.BinarySearchFunc(seal.Cuts, shard.Shard, func(c ledger.Cut, n uint32) int { return cmp.Compare(c.Shard, n) })
	if outruns {
		switch by, attested := attester(&seal.Cuts[i], preferred); {
		case attested:
			nodeBoot, holds, seq, outruns = by, true, seal.Cuts[i].Head.Seq, false
		case !holds || !a.mustGo(shard):
			return changes
		case last.outrun < maxOutrun:
			last.outrun++
			a.handbacks[shard.Shard] = last
			return changes
		}
	}
	h := rule.HandBack{
		Shard: shard.Shard, Epoch: state.Epoch, To: preferred, Holds: len(state.Node(preferred).Holds),
		Delay: a.health.Delay(preferred), Pressing: a.mustGo(shard) || a.rescues(shard, preferred),
	}
	if !holds || !a.rule.AllowHandBack(h, now) {
		return changes
	}
	if outruns {
		// Its batches end with the generation, as any unsealed ones do, and are sent again.
		seal.Cuts = slices.Delete(seal.Cuts, i, i+1)
	}
	next := handback{to: preferred, epoch: state.Epoch, gap: minHandbackGap}
	if state.BeatsSince(last.epoch) < 2*last.gap+minHandbackGap {
		next.gap = min(max(2*last.gap, minHandbackGap), maxHandbackGap)
	}
	a.handbacks[shard.Shard] = next
	return append(changes, ledger.Change{
		Kind: ledger.HandBack, Shard: shard.Shard, Generation: shard.Generation, Holders: []ledger.NodeBoot{nodeBoot}, HoldsSeq: seq,
	})
}
