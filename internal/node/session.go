package node

import (
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/home"
)

// ErrReplaced ends a process when a later one has registered as the same node.
var ErrReplaced = home.ErrReplaced

// session is a node's standing with the sealers.
type session struct {
	link        *home.Link
	informed    bool // a notice has come since this boot
	noticeAt    time.Duration
	judgedLag   atomic.Uint64 // as in that notice; jobs read it too
	interims    wire.Interims // as in that notice
	windowStart uint64
	tellKept    bool // as in that notice, until it is done
	interim     bool // that notice was of an interim seal

	// witness is the newest signed root, which is on its way to the keeper and the WAL (R14).
	witness      []byte
	witnessEpoch uint64

	report wire.Report // being gathered
}

// witnessed takes a root that did not come in a notice.
func (s *session) witnessed(root keptRoot) {
	if root.epoch > s.witnessEpoch {
		s.witness, s.witnessEpoch = root.signedRoot, root.epoch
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
	if s.tellKept && n.kept.anywhere.Load() >= n.epoch {
		s.tellKept = false
		s.link.Hurry()
	}
	to, m := s.link.Next(&s.report, s.witness, n.env.Now())
	if r, ok := m.(*wire.Report); ok {
		r.Epoch, r.Revocations, r.SlowDisk = wire.NoEpoch, n.revoked.Len(), n.slowDisk()
		if r.Kept = n.kept.anywhere.Load(); s.informed {
			r.Epoch = n.epoch
		}
		if s.witnessEpoch > n.epoch {
			r.Witness = s.witness
		}
	}
	if hello, ok := m.(*wire.Hello); ok {
		hello.First = n.kept.first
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
