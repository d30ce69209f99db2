// Package model checks the rules of sealing (R14) with the real Raft library.
// This file has the keeper, the quorums and the ledger.
package model

import (
	"encoding/binary"
	"hash/fnv"
	"math/bits"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A Flaw changes one rule, to show that the checks can fail.
type Flaw string

// The flaws.
const (
	ApplyAtCommit  Flaw = "sealers apply what Raft commits"
	NoPromise      Flaw = "keepers answer a founder but promise nothing"
	MajorityFounds Flaw = "a majority of keepers suffices to found"
	OwnLog         Flaw = "a founder that lacks the highest mark uses its own log"
	NoJoint        Flaw = "an exchange needs only the new committee"
	NoFoundingMark Flaw = "a group starts before its base is kept"
	MarkEarly      Flaw = "the leader marks entries before Raft commits them"
	SeatIsID       Flaw = "a restarted sealer keeps its Raft id"
	NoFsync        Flaw = "keepers answer before they sync"
	HalfHeard      Flaw = "a leader stays while it hears only the outgoing members"
	NoSurvey       Flaw = "a founder prepares without a survey of the keepers"
	MostSealers    Flaw = "fewer keepers suffice once most sealers have the mark"
	UnaskedSealers Flaw = "a founder asks only the nodes"
	OneOfFour      Flaw = "one keeper of four suffices beside all the sealers"
	ReliefForAll   Flaw = "large committees too need only meet each founding quorum"
	TrustEmptied   Flaw = "a founder goes on beside keepers that are visibly emptied"
	MarkRefills    Flaw = "any mark ends a keeper's being emptied"
	LateBoots      Flaw = "a group has the boots that its founder heard last"
	ServeOwnDisk   Flaw = "a node that restarts serves the root on its disk"
)

// A Set holds nodes.
type Set uint64

// Len returns their number.
func (s Set) Len() int { return bits.OnesCount64(uint64(s)) }

// Has reports whether node i is among them.
func (s Set) Has(i int) bool { return s>>i&1 == 1 }

func keepQuorum(k int) int     { return k/2 + 1 }
func foundingQuorum(k int) int { return max(3, (2*k+2)/3) }

// meetingQuorum suffices once every sealer has the mark too.
func meetingQuorum(k int) int {
	if k > 5 {
		return keepQuorum(k)
	}
	return k - foundingQuorum(k) + 1
}

// A Ballot names a group.
type Ballot struct{ N, Boot uint64 }

// Less orders ballots.
func (a Ballot) Less(b Ballot) bool { return a.N < b.N || a.N == b.N && a.Boot < b.Boot }

// A Mark says that a group has committed the log that ends in Hash.
type Mark struct {
	Ballot      Ballot
	Index, Hash uint64
}

// Less orders marks.
func (a Mark) Less(b Mark) bool {
	return a.Ballot.Less(b.Ballot) || a.Ballot == b.Ballot && a.Index < b.Index
}

// A Register is all that a keeper stores.
type Register struct {
	Promise Ballot
	Mark    Mark
	Emptied bool // its first mark came before any notice, and so may be from a sealer that was frozen
}

// Step is the whole keeper. A survey is the zero request, and one that prepares a ballot has no mark.
func (r Register) Step(ask Register) Register {
	if ask.Promise.Less(r.Promise) {
		return r
	}
	if r.Promise = ask.Promise; r.Mark.Less(ask.Mark) {
		r.Mark = ask.Mark
	}
	return r
}

// A State stands for the ledger after an entry. Old is empty except during an exchange.
type State struct {
	Index, Hash  uint64
	Keepers, Old Set
	Seats        uint64
}

func (s State) quorum(have Set, need func(int) int) bool {
	return (have&s.Keepers).Len() >= need(s.Keepers.Len()) && (s.Old == 0 || (have&s.Old).Len() >= need(s.Old.Len()))
}

const (
	seal = iota
	beginExchange
	endExchange
	swap // only with NoJoint
	seats
)

func entry(kind byte, value uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{kind}, value)
}

func (s State) next(e *pb.Entry) State {
	h := fnv.New64a()
	h.Write(binary.BigEndian.AppendUint64(nil, s.Hash))
	h.Write(e.GetData())
	s.Index, s.Hash = s.Index+1, h.Sum64()
	if data := e.GetData(); e.GetType() == pb.EntryNormal && len(data) > 0 {
		switch value := binary.BigEndian.Uint64(data[1:]); data[0] {
		case beginExchange:
			s.Old, s.Keepers = s.Keepers, Set(value)
		case endExchange:
			s.Old = 0
		case swap:
			s.Keepers = Set(value)
		case seats:
			s.Seats = value
		}
	}
	return s
}

func (s State) bytes() []byte {
	b, _ := binary.Append(nil, binary.BigEndian, s)
	return b
}

func parseState(b []byte) (s State) {
	_, _ = binary.Decode(b, binary.BigEndian, &s)
	return s
}

// A Disk is a sealer's. It has no term and no vote, and is empty if Snapshot is zero.
type Disk struct {
	Group    Ballot
	Snapshot State
	Entries  []*pb.Entry // never changed in place
	Register Register    // each sealer is a keeper too
}

func (d Disk) states() []State {
	if d.Snapshot.Index == 0 {
		return nil
	}
	all := []State{d.Snapshot}
	for _, e := range d.Entries {
		all = append(all, all[len(all)-1].next(e))
	}
	return all
}

func (d Disk) find(m Mark) (State, bool) {
	for _, s := range d.states() {
		if s.Index == m.Index && s.Hash == m.Hash {
			return s, true
		}
	}
	return State{}, false
}
