// Package home is a node's side of its talk with the sealers: which one is its
// home, whether its boot is registered, and when to speak. It does no I/O.
package home

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

const (
	// A home that has not answered is told again after firstRepeat, and then after
	// twice as long each time, since it may only be busy with everybody else.
	firstRepeat = 200 * time.Millisecond
	// noticeGrace is how late a notice may be before the node tries another home.
	// Each time that one is, the node allows twice as much, up to maxGrace, and
	// each notice in time takes back a part in graceDecay.
	noticeGrace = 500 * time.Millisecond
	maxGrace    = 4 * time.Second
	graceDecay  = 4
	// The next home is given minPatience, and each after it twice as long. When seals
	// are late for everyone, each move is a handshake that makes them later.
	minPatience = time.Second
	maxPatience = 4 * time.Second
	// A crowd's moves would take two cores of each sealer, just when all are starting. So a node that has no sign that others get
	// notices stays lingerStep longer at a home that is up, for each lingerNodes before it (journal/thirty-thousand-nodes.md).
	lingerStep, lingerNodes = 128 * time.Millisecond, 128
	// A node that is away from its own sealer calls on it every so many epochs,
	// and goes back when it answers. Otherwise the quickest would gather them all.
	callEpochs = 4
	// standbyInterval is shorter than the time after which an unused connection is closed.
	standbyInterval = 20 * time.Second
	// reportGap spaces reports, so that each carries many attestations.
	reportGap = 15 * time.Millisecond
	// Complaints that have stood unchanged for some time are repeated after a part
	// in complaintDecay of it, up to maxComplaintGap. The leader counts one for longer.
	complaintDecay  = 4
	maxComplaintGap = time.Second
)

// ErrReplaced ends a process when a later one has registered as the same node.
var ErrReplaced = errors.New("another process has started as this node; each node's identity may run once")

// ErrRemoved ends the process of a node that has left the registry.
var ErrRemoved = errors.New("this node was removed; delete its folder")

// A Link is one boot's standing with the sealers. Only Sealers and Ask are safe for
// concurrent use. Times are those of machine.Env.Now.
type Link struct {
	self     wire.Peer
	boot     wire.Boot
	interval time.Duration

	sealers  atomic.Pointer[[]wire.Peer] // the home first
	moveAt   time.Duration               // when to give up on the home
	lingers  bool                        // it stays beyond that
	greeted  bool                        // the home has sent a notice
	patience time.Duration               // given to this home; zero if it was not moved to since the last notice

	grace time.Duration
	// behindAt, unless zero, is when to leave the home because a peer has a later epoch. That word may
	// be false, so it has a grace of its own, and cannot make the node slower to leave a silent home.
	behindAt, behindGrace time.Duration

	standIn atomic.Pointer[wire.Peer] // has answered in place of a silent sealer since the last notice

	heedAt time.Duration // when word that the home is down is next believed
	silent []wire.Peer   // the sealers that have been called down since the last notice

	own    wire.Peer     // the home that spreads the nodes evenly
	callAt time.Duration // when to call on it, if it is not the home

	standbyAt time.Duration // when to speak to the second sealer; zero unless the notices ask for that

	current    wire.BootIs // the newest word on this node's boots
	registered bool

	sentAt time.Duration
	repeat time.Duration
	urgent bool
	// healthWaits says that the report of health is no reason to speak before the next notice.
	healthWaits bool

	// complaints are the last that were sent. They went first and last at these times.
	complaints                   []wire.Complaint
	complainedFrom, complainedAt time.Duration
}

// New returns the Link of a boot that has said nothing yet.
func New(self wire.Peer, boot wire.Boot, settings wire.Settings) *Link {
	l := &Link{self: self, boot: boot, interval: settings.EpochInterval, grace: noticeGrace}
	l.learn(settings.Sealers)
	return l
}

// Sealers returns the sealers in the order to ask them, the home first.
func (l *Link) Sealers() []wire.Peer { return *l.sealers.Load() }

// Ask calls the home, and then the other sealers, until one can answer. While no notice comes the home
// keeps changing and says nothing of who is up, so it begins with one that has answered for a silent one.
func (l *Link) Ask(call func(wire.Peer) (wire.Message, error)) (reply wire.Message, err error) {
	order, someSilent := l.Sealers(), false
	if first := l.standIn.Load(); first != nil {
		order = rotated(order, max(0, slices.Index(order, *first)))
	}
	for _, sealer := range order {
		reply, err = call(sealer)
		f, refused := errors.AsType[*wire.Failure](err)
		if err == nil || refused && f.Code != wire.Unavailable && f.Code != wire.NotHeld {
			if someSilent {
				l.standIn.Store(new(sealer))
			}
			break
		}
		someSilent = someSilent || !refused
	}
	return reply, err
}

// Home returns the sealer to report to.
func (l *Link) Home() wire.Peer { return l.Sealers()[0] }

// AtHome reports whether the node's own sealer is its home, and has sent it a notice.
func (l *Link) AtHome() bool { return l.greeted && l.Home() == l.own }

// learn takes the sealers from a list of peers. Nodes spread over them by number,
// and those of one home differ in their second choice.
func (l *Link) learn(peers []wire.PeerInfo) {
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
	first := wire.OwnHome(l.self, len(sealers))
	order := rotated(sealers, first)
	if others := order[1:]; len(others) > 0 {
		copy(others, rotated(others, l.self.Number()/len(sealers)%len(others)))
	}
	l.own = order[0]
	home := l.own
	if l.sealers.Load() != nil {
		home = l.Home()
	}
	l.settle(order, home)
}

func rotated(peers []wire.Peer, first int) []wire.Peer {
	return slices.Concat(peers[first:], peers[:first])
}

// settle makes home the first of order, if it is there.
func (l *Link) settle(order []wire.Peer, home wire.Peer) {
	order = rotated(order, max(0, slices.Index(order, home)))
	l.sealers.Store(&order)
}

// move goes to the next sealer. Only the first move since a notice passes over those that are called silent, since that may be false.
func (l *Link) move(now time.Duration) {
	order, next := l.Sealers(), 1
	for l.greeted && next < len(order)-1 && slices.Contains(l.silent, order[next]) {
		next++
	}
	l.settle(order, order[next%len(order)])
	l.patience = min(max(2*l.patience, minPatience), maxPatience)
	l.greeted, l.urgent, l.lingers, l.moveAt, l.behindAt = false, true, true, now+l.patience, 0
}

func (l *Link) leaveAt() time.Duration {
	if l.behindAt != 0 {
		return min(l.moveAt, l.behindAt)
	} else if !l.lingers {
		return l.moveAt
	}
	return l.moveAt + time.Duration(l.self.Number()/lingerNodes)*lingerStep
}

// OthersHear takes a sign that some sealer sends notices.
func (l *Link) OthersHear() { l.lingers = false }

// PeerAhead takes a peer's word that it has a later epoch. The node's own deadline allows for a whole beat,
// since it cannot know whether an offbeat is due. But readers who have seen that epoch are waiting now.
func (l *Link) PeerAhead(now time.Duration) {
	least := noticeGrace / 2
	if l.standbyAt != 0 {
		least = noticeGrace // A sealer of a large registry takes long to send all its notices.
	}
	if l.greeted && l.behindAt == 0 {
		l.behindGrace = max(l.behindGrace, least)
		l.behindAt = now + l.behindGrace
	}
}

// Tick reports whether the home has changed, in which case the node must
// attest again what is not yet sealed.
func (l *Link) Tick(now time.Duration) (moved bool) {
	if l.moveAt == 0 {
		// Every node may be starting, and leaving a home that is working through
		// their handshakes would add another.
		l.moveAt, l.urgent, l.lingers = now+max(l.interval+noticeGrace, minPatience), true, true
	} else if moved = now >= l.leaveAt(); moved {
		if l.greeted && now < l.moveAt {
			l.behindGrace = min(2*l.behindGrace, maxGrace)
		} else if l.greeted {
			l.grace = min(2*l.grace, maxGrace)
		}
		l.move(now)
	}
	return moved
}

// PeerDown takes word of a broken connection, and reports as Tick does.
func (l *Link) PeerDown(p wire.Peer, now time.Duration) (moved bool) {
	if moved = p == l.Home() && l.greeted; moved {
		l.move(now)
	} else if p == l.Home() {
		// It is down, or is turning nodes away. Dialling again would only add to its work.
		l.moveAt, l.repeat, l.lingers = min(l.moveAt, now+max(l.patience, minPatience)/2), maxPatience, false
	}
	return moved
}

// SealerDown takes another's word that a sealer is silent, and reports as Tick does.
// The word may be false, and so it moves the node at most once in callEpochs.
func (l *Link) SealerDown(p wire.Peer, now time.Duration) (moved bool) {
	if slices.Contains(l.Sealers(), p) && !slices.Contains(l.silent, p) {
		l.silent = append(l.silent, p)
	}
	if moved = p == l.Home() && l.greeted && now >= l.heedAt; moved {
		l.heedAt = now + callEpochs*l.interval
		l.move(now)
	}
	return moved
}

// BootIs takes a sealer's word on the node's boots. The error is ErrReplaced or ErrRemoved.
func (l *Link) BootIs(m *wire.BootIs, now time.Duration) error {
	if m.Count <= l.current.Count {
		return nil
	}
	l.current, l.urgent = *m, true
	switch {
	case m.Boot == l.boot:
		// A home that can commit is working, but the first seal may be far off if all start together.
		l.registered, l.moveAt = true, now+l.interval+maxGrace
	case l.registered && m.Boot == 0:
		return ErrRemoved
	case l.registered:
		return ErrReplaced
	}
	return nil
}

// Notice takes a notice that is for this boot and newer than the last. If it comes
// from a home that was left for being late, the node goes back there.
func (l *Link) Notice(from wire.Peer, m *wire.Notice, now time.Duration) {
	if !l.greeted {
		l.settle(l.Sealers(), from)
	} else {
		l.grace = max(l.grace-l.grace/graceDecay, noticeGrace)
		l.behindGrace -= l.behindGrace / graceDecay
	}
	l.registered, l.greeted, l.patience, l.moveAt, l.behindAt = true, true, 0, now+l.interval+l.grace, 0
	l.learn(m.Peers)
	l.silent, l.lingers, l.healthWaits = nil, false, false
	l.standIn.Store(nil)
	l.Current(from)
	if !m.Standby {
		l.standbyAt = 0
	} else if l.standbyAt == 0 {
		l.standbyAt = now + time.Duration(uint64(l.boot)%uint64(standbyInterval)) // The handshakes are spread out.
	}
}

// Standby returns a message for the sealer that would be the next home, or nil. In a large
// registry a node keeps that connection open, since the handshakes of all the nodes that lose
// one home would take seconds. A node that is away makes no third.
func (l *Link) Standby(now time.Duration) (wire.Peer, wire.Message) {
	order := l.Sealers()
	if l.standbyAt == 0 || now < l.standbyAt || order[0] != l.own || len(order) == 1 {
		return 0, nil
	}
	l.standbyAt = now + standbyInterval
	return order[1], &wire.Standby{Home: l.own}
}

// Current says that a sealer has sent a notice of the node's newest epoch,
// whether or not it was the first to.
func (l *Link) Current(from wire.Peer) {
	if from == l.own && l.greeted {
		l.settle(l.Sealers(), from)
	}
}

// Hurry has Next speak at once.
func (l *Link) Hurry() { l.urgent = true }

// PutOffHealth lets the report of health for the newest notice wait for anything else that the node has to say.
func (l *Link) PutOffHealth() { l.healthWaits = true }

// Due returns when Tick or Next will have something to do, given the report
// that has gathered.
func (l *Link) Due(gathered *wire.Report) time.Duration { return min(l.leaveAt(), l.speakAt(gathered)) }

func (l *Link) speakAt(r *wire.Report) time.Duration {
	switch {
	case l.urgent:
		return 0
	case l.registered && (len(r.Attestations) > 0 || len(r.Heat)+len(r.Misses) > 0 || r.HasHealth && !l.healthWaits || r.Backlog != nil || r.Watch != nil):
		return l.sentAt + reportGap
	case l.registered && len(r.Complaints) > 0:
		if !slices.Equal(r.Complaints, l.complaints) {
			return l.sentAt + reportGap
		}
		return max(l.sentAt+reportGap, l.complainedAt+min((l.complainedAt-l.complainedFrom)/complaintDecay, maxComplaintGap))
	case !l.registered || !l.greeted:
		return l.sentAt + l.repeat
	}
	// The home is reminded well before a notice counts as late.
	return l.sentAt + l.interval + noticeGrace/2
}

// Next returns a message to send now, or nil: a Hello, a call, or what has
// gathered, which it empties. The caller fills in a Report's other fields.
// newestRoot is the newest signed root that the node has.
func (l *Link) Next(gathered *wire.Report, newestRoot []byte, now time.Duration) (wire.Peer, wire.Message) {
	if away := l.greeted && l.Home() != l.own; !away {
		l.callAt = now + callEpochs*l.interval
	} else if now >= l.callAt && now < l.speakAt(gathered) {
		l.callAt = now + callEpochs*l.interval
		return l.own, &wire.Report{Boot: l.boot, ShownRoot: newestRoot}
	}
	if now < l.speakAt(gathered) {
		return 0, nil
	}
	if l.repeat = min(2*l.repeat, minPatience); l.urgent || l.repeat == 0 {
		l.repeat = firstRepeat
	}
	l.sentAt, l.urgent = now, false
	if !l.registered {
		return l.Home(), &wire.Hello{Boot: l.boot, Replaces: l.current.Boot, ShownRoot: newestRoot}
	}
	r := *gathered
	*gathered, r.Boot = wire.Report{}, l.boot
	if !l.greeted {
		r.ShownRoot = newestRoot
	}
	if len(r.Complaints) > 0 {
		if !slices.Equal(r.Complaints, l.complaints) || now-l.complainedAt > 2*maxComplaintGap {
			l.complaints, l.complainedFrom = r.Complaints, now
		}
		l.complainedAt = now
	}
	return l.Home(), &r
}
