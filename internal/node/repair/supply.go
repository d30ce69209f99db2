package repair

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file shares one copy of a shard among the nodes that need it at the same
// time, as new mirrors do. Each fetches a part from the holders and passes it to
// the rest, so the holders, who are overrun, send the shard once.

const (
	// maxWindow bounds the requests that one repair has under way.
	maxWindow = 16
	// relayMemory is how long a Relay keeps a reply for those that ask late.
	relayMemory = 15 * time.Second
)

// A Relay passes on whole pages that it fetches for other nodes. It checks
// nothing, since they trust it no more than any peer. It is safe for concurrent use.
type Relay struct {
	begin func(wire.Peer, wire.Message) Pending
	now   func() time.Duration
	room  int

	mu   sync.Mutex
	kept []*relayed // oldest first
}

type chunkName struct {
	from         wire.Peer
	shard, chunk uint32
	seq          uint64
}

type relayed struct {
	chunkName
	askedAt time.Duration
	reply   Pending
}

// NewRelay returns a Relay that keeps about memoryBytes. begin sends a request
// without waiting, and any number of callers may wait for its reply.
func NewRelay(begin func(wire.Peer, wire.Message) Pending, now func() time.Duration, memoryBytes int64) *Relay {
	return &Relay{begin: begin, now: now, room: int(max(1, memoryBytes/ChunkBytes))}
}

// Fetch returns request.From's reply, and asks for it only if it has not lately.
func (r *Relay) Fetch(request wire.RepairRequest) Pending {
	name := chunkName{request.From, request.Shard, request.Skip, request.Seq}
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.IndexFunc(r.kept, func(k *relayed) bool { return k.chunkName == name })
	if i < 0 {
		reply := r.begin(name.from, &wire.RepairRequest{Shard: name.shard, Seq: name.seq, Part: wire.WholePart, Skip: name.chunk})
		r.kept = append(slices.Delete(r.kept, 0, max(0, len(r.kept)+1-r.room)), &relayed{name, r.now(), reply})
		i = len(r.kept) - 1
	}
	kept := r.kept[i]
	return func() (wire.Message, error) {
		reply, err := wire.As[*wire.RepairWhole](kept.reply())
		if err == nil && len(reply.Data) > 2*ChunkBytes {
			err = errBadReply
		}
		if err != nil {
			r.forget(func(k *relayed) bool { return k == kept })
			return nil, wire.Failf(wire.Unavailable, "relaying from %v: %v", name.from, err)
		}
		return &wire.RepairWhole{Data: reply.Data}, nil // Nobody may release what is shared.
	}
}

// Age lets go of the replies that nobody will ask for any more.
func (r *Relay) Age() {
	now := r.now()
	r.forget(func(k *relayed) bool { return now-k.askedAt > relayMemory })
}

func (r *Relay) forget(drop func(*relayed) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.kept = slices.DeleteFunc(r.kept, drop)
}

// Supply returns the Supply of one repair by the node self, from at least one
// holder. The last holder is asked only for what the others have failed to give.
// sharers are the nodes that probably copy the same cut now, in the same order on
// each. If there are none, self asks the holders directly.
func (r *Relay) Supply(self wire.Peer, holders, sharers []wire.Peer) Supply {
	return &supply{relay: r, self: self, holders: holders, sharers: sharers, silent: map[wire.Peer]bool{}}
}

type supply struct {
	relay            *Relay
	self             wire.Peer
	holders, sharers []wire.Peer
	silent           map[wire.Peer]bool
}

func (s *supply) Window() int { return min(maxWindow, s.relay.room) }

func (s *supply) holder(chunk uint32, failures int) wire.Peer {
	last := len(s.holders) - 1
	if failures%len(s.holders) == last {
		return s.holders[last]
	}
	return s.holders[(int(chunk)+failures)%last]
}

// sharer returns the node that passes a chunk on, or zero.
func (s *supply) sharer(chunk uint32, failures int) wire.Peer {
	for i := range s.sharers {
		if p := s.sharers[(int(chunk)+failures/2+i)%len(s.sharers)]; !s.silent[p] {
			return p
		}
	}
	return 0
}

// Expect begins to fetch this node's own part, so that the holders are sending
// while the sharers still fetch keys and check the list of pages.
func (s *supply) Expect(request wire.RepairRequest, chunks int) {
	own := slices.Index(s.sharers, s.self)
	for i := 0; own >= 0 && i < s.Window() && own+i*len(s.sharers) < chunks; i++ {
		request.Skip = uint32(own + i*len(s.sharers))
		s.Ask(request, 0)
	}
}

// Order has each sharer go round the others from its own place on, so that none
// is asked by all at once.
func (s *supply) Order(chunks []uint32) []uint32 {
	own, _ := slices.BinarySearch(chunks, uint32(max(0, slices.Index(s.sharers, s.self))))
	return slices.Concat(chunks[own:], chunks[:own])
}

func (s *supply) Ask(request wire.RepairRequest, failures int) Pending {
	holder, sharer := s.holder(request.Skip, failures), s.sharer(request.Skip, failures)
	if sharer == 0 {
		return s.relay.begin(holder, &request)
	}
	if request.From = holder; sharer == s.self {
		return s.relay.Fetch(request)
	}
	pending := s.relay.begin(sharer, &request)
	return func() (wire.Message, error) {
		reply, err := pending()
		if _, answered := errors.AsType[*wire.Failure](err); err != nil && !answered {
			s.silent[sharer] = true
		}
		return reply, err
	}
}
