package consensus

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// A lone is sealer 1 of three, whose peers the test plays.
type lone struct {
	machine.Env
	group *Group
	jobs  []func()
	sent  []*wire.Consensus
}

func (*lone) Now() time.Duration                      { return 0 }
func (*lone) Rand() *rand.ChaCha8                     { return rand.NewChaCha8([32]byte{}) }
func (*lone) Log() *slog.Logger                       { return slog.New(slog.DiscardHandler) }
func (*lone) Apply([]byte) error                      { return nil }
func (*lone) Restore([]byte) error                    { return nil }
func (l *lone) Send(_ wire.Peer, m wire.Message)      { l.sent = append(l.sent, m.(*wire.Consensus)) }
func (l *lone) Go(_ machine.Class, work, done func()) { l.jobs = append(l.jobs, work, done) }

// tell delivers m from sealer n, and returns what was sent in response.
func (l *lone) tell(n int, m wire.Consensus) []*wire.Consensus {
	l.sent, m.Boots = nil, l.group.facts.Boots
	for l.group.Receive(wire.Sealer(n), &m); len(l.jobs) > 0; l.jobs = l.jobs[1:] {
		l.jobs[0]()
	}
	return l.sent
}

// votes reports whether the sealer backs sealer 3 in a term, with a log up to last.
func (l *lone) votes(term uint64, last wire.LogPosition) bool {
	request := &raftpb.Message{
		Type: raftpb.MsgVote.Enum(), From: new(uint64(3)), To: new(uint64(1)), Term: &term, LogTerm: &last.Term, Index: &last.Index,
	}
	for _, sent := range l.tell(3, wire.Consensus{Kind: wire.RaftSignal, Raft: must(proto.Marshal(request))}) {
		var m raftpb.Message
		if proto.Unmarshal(sent.Raft, &m) == nil && m.GetType() == raftpb.MsgVoteResp && !m.GetReject() {
			return true
		}
	}
	return false
}

func startLone(t *testing.T) *lone {
	disk, l := vfs.NewMem(), new(lone)
	r := records()
	r[1].Boots = []wire.SealerBoot{{Count: 1, ID: 1}}
	err := durable.WriteFile(disk, logName, frame.Append(frame.Append(nil, r[0]), r[1]))
	if err == nil {
		l.group, err = Open(l, disk, "", Config{Self: wire.Sealer(1), Sealers: []wire.Peer{wire.Sealer(1), wire.Sealer(2), wire.Sealer(3)}}, l)
	}
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func TestVotesAfterAStart(t *testing.T) {
	l := startLone(t)
	short, furthest := wire.LogPosition{Term: 5, Index: 30}, wire.LogPosition{Term: 6, Index: 20}
	l.tell(2, wire.Consensus{Kind: wire.PollAnswer, Term: 7, Last: furthest})
	if l.votes(8, furthest) {
		t.Error("it voted with one answer of two")
	}
	l.tell(3, wire.Consensus{Kind: wire.PollAnswer, Term: 5, Last: short})
	if l.votes(7, furthest) {
		t.Error("it voted in the adopted term, in which an earlier boot may have voted")
	}
	if l.votes(8, short) {
		t.Error("it voted for a log short of the furthest position")
	}
	if !l.votes(8, furthest) {
		t.Error("it refused a fit candidate")
	}
}

// An entry may be applied late. One from before the third's boot was ended says nothing of what that one committed.
func TestOnlyAnEntryOfALaterTermMakesASealerIndispensable(t *testing.T) {
	l := startLone(t)
	l.tell(2, wire.Consensus{Kind: wire.PollAnswer, Term: 7})
	l.tell(3, wire.Consensus{Kind: wire.PollAnswer, Term: 7})
	l.group.End(wire.Sealer(3))
	for _, term := range []uint64{7, 8} {
		l.group.applied.Term = term
		l.group.Outlive()
		if got, want := l.tell(2, wire.Consensus{Kind: wire.Poll})[0].Indispensable, term > 7; got != want {
			t.Errorf("after an entry of term %d: indispensable = %v, want %v", term, got, want)
		}
	}
}
