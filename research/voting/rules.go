// Package model checks the rules of DESIGN.md, which were not chosen. This file has the rules themselves,
// which the exhaustive search and the simulation share.
package model

import "math/bits"

// A Set holds voters. Sealers are 0 to n-1, and node i is n+i. Sealer i and node i share a machine.
type Set uint32

// Len returns their number.
func (s Set) Len() int { return bits.OnesCount32(uint32(s)) }

// Has reports whether voter i is among them.
func (s Set) Has(i int) bool { return s>>i&1 == 1 }

func first(n int) Set { return 1<<n - 1 }

// A Flaw changes one rule, to show that the checks can fail.
type Flaw string

// The flaws.
const (
	None        Flaw = ""
	TrustDisks  Flaw = "a majority of sealers suffices, as in plain Raft"
	SealersOnly Flaw = "no keepers: a registered majority of sealers, or all"
	NoPromise   Flaw = "keepers only say what they have kept, as in a roll call"
	NoBoots     Flaw = "every boot counts as registered"
	OneFewer    Flaw = "one keeper fewer suffices"
	AllKeepers  Flaw = "every keeper must answer"
	NoLock      Flaw = "a lock binds nobody"
	OneVote     Flaw = "one vote for each height, never released"
	NoFsync     Flaw = "votes are sent before they are synced"
	SignEarly   Flaw = "sealers sign the root when they lock"
	NoChecks    Flaw = "sealers do not check proposals"
)

// Rules are those of a registry with N sealers.
type Rules struct {
	N    int
	Flaw Flaw
}

// Majority reports whether s has most sealers.
func (r Rules) Majority(s Set) bool { return (s & first(r.N)).Len() > r.N/2 }

// Quorum is the table of rule 3. Registered has the sealers among votes that voted in their registered boot.
func (r Rules) Quorum(keepers, votes, registered Set) bool {
	if !r.Majority(votes) {
		return false
	}
	if r.Flaw == NoBoots {
		registered = votes
	}
	k := keepers.Len()
	need := 2*k/3 + 1
	switch {
	case k >= 6:
		need = (2*k + 2) / 3
	case registered&first(r.N) == first(r.N):
		need = k - need + 1
	case r.Majority(registered):
		need = k - need + 2
	}
	switch r.Flaw {
	case TrustDisks:
		return true
	case SealersOnly:
		return r.Majority(registered) || (votes&first(r.N)).Len() > min(r.N/2+1, r.N-1)
	case OneFewer:
		need--
	case AllKeepers:
		need = k
	}
	return (votes & keepers).Len() >= need
}

// A Block stands for its hash, and for the ledger after it.
type Block struct {
	Height  int
	Parent  *Block
	Invalid bool
	Seat    int    // of its maker, who leads round 0 of the next height
	Boots   [7]int // the sealers' registered boots
	Keepers Set
}

// A Lock is a quorum of prevotes for a block in a round.
type Lock struct {
	Block *Block
	Round int
}

// A Voter is what a sealer or keeper syncs before it sends a vote. It starts afresh at each height.
type Voter struct {
	Round int
	Voted *Block // in Round
	Lock  Lock
}

// Enter moves the voter on to a round, and reports whether that is not a past one.
func (v *Voter) Enter(round int, flaw Flaw) bool {
	if round > v.Round {
		if v.Round = round; flaw != OneVote {
			v.Voted = nil
		}
	}
	return round == v.Round
}

// Prevote is rule 5. The caller has checked why, which may be zero.
func (v *Voter) Prevote(b *Block, round int, why Lock, flaw Flaw) bool {
	if !v.Enter(round, flaw) || v.Voted != nil && v.Voted != b {
		return false
	}
	released := why.Block == b && v.Lock.Round < why.Round && why.Round < round
	if v.Lock.Block != nil && v.Lock.Block != b && !released && flaw != NoLock {
		return false
	}
	v.Voted = b
	return true
}

// Precommit is rule 6. The caller has checked l.
func (v *Voter) Precommit(l Lock, flaw Flaw) bool {
	if !v.Enter(l.Round, flaw) || v.Lock.Block != nil && v.Lock.Round == l.Round && v.Lock != l {
		return false
	}
	v.Lock = l
	return true
}
