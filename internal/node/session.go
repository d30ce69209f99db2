package node

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/wire"
)

// Timing of a node's talk with its home sealer.
const (
	helloInterval = 200 * time.Millisecond
	// noticeGrace is how late a notice may be before the node tries another home.
	noticeGrace = 500 * time.Millisecond
	// homePatience is how long each further home is given.
	homePatience = time.Second
	// reportGap spaces reports, so that each carries many attestations.
	reportGap = 15 * time.Millisecond
)

// ErrReplaced ends a process when a later one has registered as the same node.
var ErrReplaced = errors.New("another process has started as this node; each node's identity may run once")

// session is a node's standing with the sealers.
type session struct {
	sealers  atomic.Pointer[[]wire.Peer] // the home first
	switchAt time.Duration               // when to give up on the home
	greeted  bool                        // the home has sent a notice

	current    wire.BootIs // the newest word on this node's boots
	registered bool
	informed   bool // a notice has come since this boot
	noticeAt   time.Duration

	// witness is the newest signed root, which is also in the WAL (R14).
	witness      []byte
	witnessEpoch uint64

	report wire.Report // being gathered
	sentAt time.Duration
	urgent bool
}

func (n *Node) home() wire.Peer { return (*n.session.sealers.Load())[0] }

// setSealers takes the sealers from a list of peers. Nodes spread over them by number.
func (n *Node) setSealers(peers []wire.PeerInfo) {
	var sealers []wire.Peer
	for _, p := range peers {
		if p.ID.IsSealer() {
			sealers = append(sealers, p.ID)
		}
	}
	if len(sealers) == 0 {
		return
	}
	slices.Sort(sealers)
	first := n.config.Self.Number() % len(sealers)
	if n.session.sealers.Load() != nil {
		if i := slices.Index(sealers, n.home()); i >= 0 {
			first = i
		}
	}
	n.rotateSealers(sealers, first)
}

func (n *Node) rotateSealers(sealers []wire.Peer, first int) {
	rotated := slices.Concat(sealers[first:], sealers[:first])
	n.session.sealers.Store(&rotated)
}

func (n *Node) switchHome() {
	s := &n.session
	n.rotateSealers(*s.sealers.Load(), 1)
	s.greeted, s.urgent, s.switchAt = false, true, n.env.Now()+homePatience
	for _, sh := range n.ordered {
		sh.Reattest()
		n.touch(sh)
	}
}

func (n *Node) tickSession() {
	s, now := &n.session, n.env.Now()
	if s.switchAt == 0 {
		s.switchAt, s.urgent = now+homePatience, true
	} else if now >= s.switchAt {
		n.switchHome()
	}
	if !s.registered && now >= n.reportDue() {
		n.hello()
	}
}

func (n *Node) hello() {
	s := &n.session
	s.sentAt, s.urgent = n.env.Now(), false
	n.env.Send(n.home(), &wire.Hello{Boot: n.boot, Replaces: s.current.Boot})
}

func (n *Node) onBootIs(m *wire.BootIs) {
	s := &n.session
	if m.Count <= s.current.Count {
		return
	}
	s.current = *m
	switch {
	case m.Boot == n.boot:
		s.registered, s.urgent = true, true
		s.switchAt = n.env.Now() + n.config.Settings.EpochInterval + noticeGrace
		n.soon()
	case s.registered:
		n.env.Fail(ErrReplaced)
	default:
		n.hello()
	}
}

// reportDue returns when the home must next hear from this node.
func (n *Node) reportDue() time.Duration {
	s, r := &n.session, &n.session.report
	switch {
	case s.urgent:
		return 0
	case s.registered && (len(r.Attestations) > 0 || len(r.Complaints) > 0 || r.HasHealth):
		return s.sentAt + reportGap
	case !s.registered || !s.greeted:
		return s.sentAt + helloInterval
	}
	// The home is reminded well before a notice counts as late.
	return s.sentAt + n.config.Settings.EpochInterval + noticeGrace/2
}

// sendReport sends what has gathered for the sealers, or a sign of life.
func (n *Node) sendReport() {
	s, now := &n.session, n.env.Now()
	if !s.registered || now < n.reportDue() {
		return
	}
	r := s.report
	r.Boot, r.Epoch, r.Revocations = n.boot, wire.NoEpoch, n.revoked.Len()
	if s.informed {
		r.Epoch = n.epoch
	}
	if !s.greeted {
		r.Witness = s.witness
	}
	s.report, s.sentAt, s.urgent = wire.Report{}, now, false
	n.env.Send(n.home(), &r)
}

// Ask sends a request to the home sealer, and to the others if that one cannot
// answer. It blocks, and must not be called on the loop.
func (n *Node) Ask(request wire.Message) (reply wire.Message, err error) {
	for _, sealer := range *n.session.sealers.Load() {
		reply, err = n.env.Call(sealer, request)
		var f *wire.Failure
		if err == nil || errors.As(err, &f) && f.Code != wire.Unavailable && f.Code != wire.NotHeld {
			break
		}
	}
	return reply, err
}
