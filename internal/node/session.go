package node

import (
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/home"
	"github.com/shardroot/shardroot/internal/node/keeping"
)

// ErrReplaced ends a process when a later one has registered as the same node.
var ErrReplaced = home.ErrReplaced

// ErrRemoved ends the process of a node that has left the registry.
var ErrRemoved = home.ErrRemoved

// session is a node's standing with the sealers.
type session struct {
	link        *home.Link
	informed    bool // a notice has come since this boot
	noticeAt    time.Duration
	judgedLag   atomic.Uint64 // as in that notice; jobs read it too
	interims    wire.Interims // as in that notice
	windowStart uint64
	interim     bool // that notice was of an interim seal

	// witness is the newest signed root, which is on its way to the keeper and the WAL (R14).
	witness      []byte
	witnessEpoch uint64

	report   wire.Report   // being gathered
	healthAt time.Duration // when it last had the once-an-epoch part
}

// recallWitness follows the replay of the WAL, which has the newest root too, or had it alone in earlier releases.
func (n *Node) recallWitness() {
	if k := n.config.Keeper; k != nil && k.Newest().Epoch > n.session.witnessEpoch {
		n.session.witness, n.session.witnessEpoch = k.Newest().Signed, k.Newest().Epoch
	}
	n.storeWitness()
}

func (n *Node) storeWitness() {
	if k := n.config.Keeper; k != nil {
		k.Store(keeping.Root{Epoch: n.session.witnessEpoch, Signed: n.session.witness})
	}
}

// reattest has a new home told of everything that is not sealed.
func (n *Node) reattest() {
	for _, s := range n.ordered {
		s.Reattest()
		n.touch(s)
	}
	n.review()
	n.soon()
}

func (n *Node) tickSession() {
	if n.session.link.Tick(n.env.Now()) {
		n.reattest()
	}
}

func (n *Node) onBootIs(m *wire.BootIs) {
	if err := n.session.link.BootIs(m, n.env.Now()); err != nil {
		n.env.Fail(err)
		return
	}
	n.soon()
}

// sendReport sends what has gathered for the sealers, or a sign of life.
func (n *Node) sendReport() {
	s := &n.session
	to, m := s.link.Next(&s.report, s.witness, n.env.Now())
	if r, ok := m.(*wire.Report); ok {
		r.Epoch, r.Uptime, r.Revocations, r.SlowDisk = wire.NoEpoch, n.env.Uptime(), n.revoked.Len(), n.slowDisk()
		if s.informed {
			r.Epoch = n.epoch
		}
		if s.witnessEpoch > n.epoch {
			r.Witness = s.witness
		}
	}
	if m != nil {
		n.env.Send(to, m)
	}
	if to, m := s.link.Standby(n.env.Now()); m != nil {
		n.env.Send(to, m)
	}
}

// Ask sends a request to the home sealer, and to the others if that one cannot
// answer. It blocks, and must not be called on the loop.
func (n *Node) Ask(request wire.Message) (reply wire.Message, err error) {
	reply, err = n.session.link.Ask(func(sealer wire.Peer) (wire.Message, error) { return n.env.Call(sealer, request) })
	if packed, ok := reply.(*wire.PackedMap); ok {
		return packed.Unpack()
	}
	return reply, err
}
