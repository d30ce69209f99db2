package main

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/keyshare"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/net/transport"
	"github.com/shardroot/shardroot/internal/node/home"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
	"github.com/shardroot/shardroot/verify"
)

// These are the times of a lightly loaded node.
const (
	complaintInterval = 250 * time.Millisecond
	retryInterval     = 300 * time.Millisecond
	// Its batches are attested between these parts of the gap after a seal, and it takes its notice within noticePercent.
	firstPercent, lastPercent, noticePercent = 25, 97, 35
)

// A standIn has a real node's certificate, transport and link to its home, and
// no records or peers. Each of its shards closes a batch after every seal.
type standIn struct {
	*crowd
	id       wire.Peer
	settings wire.Settings
	net      *transport.Transport
	key      *keyshare.Fetcher

	mu       sync.Mutex
	timer    *time.Timer
	link     *home.Link
	report   wire.Report
	epoch    uint64
	witness  []byte
	shards   []wire.ShardState
	register wire.Register // a stand-in is a keeper with no disk

	// A batch has the number of the epoch that follows the last seal, so that all
	// members agree on it. head is the newest, and next is closed at roundAt.
	head, next uint64
	roundAt    time.Duration
	complainAt time.Duration
	// A new stand-in cannot lead or attest until it has fetched its slices of the opening key.
	keyless, fetching bool
}

func (c *crowd) newStandIn(ctx context.Context, p *registry.Process) (*standIn, error) {
	identity, err := os.ReadFile(p.Path(registry.IdentityFile))
	if err != nil {
		return nil, err
	}
	credential, err := pki.NewCredential([]byte(p.Authority), identity)
	if err != nil {
		return nil, err
	}
	n := &standIn{crowd: c, id: p.Self.ID, settings: p.Settings, epoch: wire.NoEpoch, roundAt: never, link: home.New(p.Self.ID, c.bootOf(p.Self.ID), p.Settings)}
	n.net = transport.New(ctx, transport.Config{Credential: credential, Handler: n, Log: slog.New(slog.DiscardHandler)})
	n.key = keyshare.NewFetcher(n.id, n.net.Call, slog.New(slog.DiscardHandler))
	n.net.Learn(p.Settings.Sealers)
	n.key.Learn(p.Settings.Sealers)
	// The sealers dial their keepers.
	listener, err := net.Listen("tcp", p.Self.Addr)
	if err != nil {
		return nil, err
	}
	go n.net.Serve(listener)
	c.all = append(c.all, n)
	return n, nil
}

// start has n speak.
func (n *standIn) start() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.keyless = true
	n.timer = time.AfterFunc(0, func() { n.step(func(time.Duration) {}) })
}

// reboot has n begin again with another boot. It keeps its register, and any connection that is open.
func (n *standIn) reboot() {
	n.step(func(time.Duration) {
		n.link, n.epoch, n.shards, n.report = home.New(n.id, n.bootOf(n.id), n.settings), wire.NoEpoch, nil, wire.Report{}
	})
}

// placeOf returns where a node's times lie among all nodes', from 0 to 1.
func placeOf(p wire.Peer) float64 {
	_, place := math.Modf(float64(p.Number()) * math.Phi)
	return place
}

// step handles an event, does what is due, and sleeps until more is.
func (n *standIn) step(event func(now time.Duration)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.timer == nil || n.isAway(n.id) {
		return
	}
	now := time.Since(n.began)
	event(now)
	if n.link.Tick(now) {
		n.attest()
	}
	if n.roundAt <= now {
		n.head, n.roundAt = n.next, never
		n.attest()
	}
	if n.complainAt <= now {
		n.complain(now)
	}
	// A node asks at every pass of its loop, and so calls on its own sealer between reports.
	for range 2 {
		to, m := n.link.Next(&n.report, n.witness, now)
		if r, ok := m.(*wire.Report); ok {
			r.Epoch = n.epoch
		} else if m == nil {
			break
		}
		n.net.Send(to, m)
	}
	if to, m := n.link.Standby(now); m != nil {
		n.net.Send(to, m)
	}
	n.timer.Reset(min(n.link.Due(&n.report), n.roundAt, n.complainAt) - now)
}

const never = time.Duration(1 << 62)

func (n *standIn) led(s *wire.ShardState) bool {
	return s.PrimaryBoot == n.bootOf(s.Primary) && !n.isAway(s.Primary)
}

func (n *standIn) attest() {
	for i := range n.shards {
		s := &n.shards[i]
		if n.head <= s.Cut.Seq || n.keyless || !n.led(s) || !slices.Contains(s.Members, n.id) {
			continue
		}
		seq := n.head
		a := wire.Attestation{
			Shard: s.Shard, Generation: s.Generation, Base: s.Cut, Commitment: n.states[s.Shard][seq%stateCount],
			Head: wire.Position{Seq: seq, Hash: sha256.Sum256(fmt.Append(nil, s.Shard, seq))}, Judged: seq - 1,
		}
		if s.Primary != n.id {
			a.Terms = nil
		}
		n.report.Attestations = append(n.report.Attestations, a)
	}
}

func (n *standIn) complain(now time.Duration) {
	n.complainAt, n.report.Complaints = never, nil
	for i := range n.shards {
		if s := &n.shards[i]; !n.led(s) {
			n.report.Complaints = append(n.report.Complaints, wire.Complaint{Shard: s.Shard, Generation: s.Generation, Gone: true, Able: !n.keyless, Holds: s.Cut})
			n.complainAt = now + complaintInterval
		}
	}
}

// Receive implements transport.Handler.
func (n *standIn) Receive(from wire.Peer, m wire.Message, _ int) {
	notice, ok := m.(*wire.Notice)
	if !ok {
		n.receive(from, m, 0)
		return
	}
	wait := time.Duration(placeOf(n.id) * float64(n.settings.SealGap()*noticePercent/100))
	time.AfterFunc(wait, func() { n.receive(from, notice, wait) })
}

func (n *standIn) receive(from wire.Peer, m wire.Message, waited time.Duration) {
	n.step(func(now time.Duration) {
		if keeper.Step(&n.register, m) {
			n.net.Send(from, keeper.Answer(n.register, m, n.witness))
		}
		switch m := m.(type) {
		case *wire.BootIs:
			if err := n.link.BootIs(m, now); err != nil {
				fatal(err)
			}
		case *wire.Notice:
			if m.Boot == n.bootOf(n.id) && (n.epoch == wire.NoEpoch || m.Epoch > n.epoch) {
				n.takeNotice(from, m, now, waited)
			} else if m.Epoch == n.epoch {
				n.link.Current(from)
			}
		case *wire.SealerDown:
			if from.IsSealer() {
				go n.passOn(m)
			}
			if n.link.SealerDown(m.Sealer, now) {
				n.attest()
			}
		case *wire.Assignment:
			for _, granted := range m.Shards {
				i := slices.IndexFunc(n.shards, func(s wire.ShardState) bool { return s.Shard == granted.Shard })
				if m.Epoch == n.epoch && i >= 0 && granted.Generation > n.shards[i].Generation {
					n.shards[i] = granted
					n.attest()
				}
			}
		}
	})
}

// passOn tells a few stand-ins of the same process, where a node would tell its peers.
func (n *standIn) passOn(m *wire.SealerDown) {
	for range standInPeers {
		n.all[rand.N(len(n.all))].Receive(n.id, m, 0)
	}
}

func (n *standIn) takeNotice(from wire.Peer, m *wire.Notice, now, waited time.Duration) {
	root, err := verify.ParseSignedRoot(m.SignedRoot)
	if err != nil {
		fatal(err)
	}
	n.link.Notice(from, m, now)
	delay := time.Since(root.Time)
	n.epoch, n.witness, n.shards = m.Epoch, m.SignedRoot, n.shards[:0]
	n.report, n.complainAt = wire.Report{HasHealth: true, Cores: 1}, now
	if !m.Interim {
		if n.report.Pace = new(wire.Pace); len(m.Interims.From(m.Epoch-1)) > 0 {
			n.link.PutOffHealth()
		}
	}
	if len(m.Shards) > 0 && n.roundAt == never {
		percent := firstPercent + placeOf(m.Shards[0].Primary)*(lastPercent-firstPercent)
		n.next, n.roundAt = m.Epoch+1, now-delay+time.Duration(percent*float64(n.settings.SealGap()/100))
	}
	cuts := 0
	for _, s := range m.Shards {
		n.shards = append(n.shards, s.ShardState)
		n.report.Loads = append(n.report.Loads, wire.Load{Shard: s.Shard, SlotsUsed: 1, Records: 1, Writes: 1})
		if s.Primary == n.id && s.CutEpoch+1 >= m.Epoch {
			cuts++
		}
	}
	n.attest()
	n.tally(m.Epoch, root.Time, delay-waited, cuts)
	if n.keyless && !n.fetching {
		n.fetching = true
		go n.fetchSlices(slices.Clone(n.shards))
	}
}

// PeerDown implements transport.Handler.
func (n *standIn) PeerDown(p wire.Peer) {
	n.step(func(now time.Duration) {
		if n.link.PeerDown(p, now) {
			n.attest()
		}
	})
}

// Answer implements transport.Handler.
func (*standIn) Answer(wire.Peer, wire.Message) (wire.Message, error) {
	return nil, &wire.Failure{Code: wire.NotHeld, Detail: "a stand-in holds nothing"}
}

// fetchMap asks for the whole shard map until it comes, as a node does for a client.
func (n *standIn) fetchMap() {
	for ; ; time.Sleep(retryInterval) {
		if _, err := n.net.Call(n.link.Home(), &wire.MapRequest{}); err == nil {
			return
		}
	}
}

// fetchSlices fetches the slices of the shards, and drops them. Stand-ins cannot
// supply each other, so the sealers send three times what they would to nodes.
func (n *standIn) fetchSlices(shards []wire.ShardState) {
	for len(shards) > 0 {
		if _, err := n.key.Piece(shards[0].Shard, 0); err == nil {
			shards = shards[1:]
		} else {
			time.Sleep(retryInterval)
		}
	}
	n.step(func(time.Duration) { n.keyless = false })
}
