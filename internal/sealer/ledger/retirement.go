package ledger

import (
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// A Retirement is a Reseating of a seat that waits for the staying sealers. Each must first promise to follow
// the seat's holder no further, or be named as off. So no sealer that keeps running can miss a succession.
// Epochs are sealed meanwhile. Like a Shard, it is replaced and never changed.
type Retirement struct {
	Reseating
	Number  int // as in a wire.Leaving
	Awaited []wire.Peer
}

// Walk implements codec.Walker.
func (r *Retirement) Walk(c *codec.C) {
	r.Reseating.Walk(c)
	codec.Int(c, &r.Number)
	codec.Each(c, &r.Awaited, codec.Uint[wire.Peer])
}

// Leaving returns who is to be retired, and by which succession.
func (r *Retirement) Leaving() wire.Leaving { return wire.Leaving{Number: r.Number, Seat: r.To.ID} }

// retire starts the Retirement that leads to h, which will be the succession of that number.
func (l *Ledger) retire(h Reseating, number int, without []wire.Peer) {
	l.Retirement = &Retirement{Reseating: h, Number: number}
	for _, p := range l.Sealers {
		if p.ID != h.To.ID {
			l.Retirement.Awaited = append(l.Retirement.Awaited, p.ID)
		}
	}
	l.part(&wire.Parting{Number: number, Sealers: without})
}

// part notes who follows the leaving sealer no further, and starts the Reseating once nobody is awaited.
func (l *Ledger) part(p *wire.Parting) {
	if l.Retirement == nil || l.Retirement.Number != p.Number {
		return // It was repeated.
	}
	r := *l.Retirement
	r.Awaited = dropping(r.Awaited, func(s wire.Peer) bool { return slices.Contains(p.Sealers, s) })
	if l.Retirement = &r; len(r.Awaited) == 0 {
		l.Retirement, l.Reseating = nil, &r.Reseating
	}
}

// KeeperInfos returns the keys and addresses of the keepers, or of those that an exchange leads to.
func (s *State) KeeperInfos() (keepers []wire.PeerInfo) {
	for _, p := range s.Committee.Keepers {
		if n := s.Node(p); n != nil {
			keepers = append(keepers, n.PeerInfo)
		}
	}
	return keepers
}
