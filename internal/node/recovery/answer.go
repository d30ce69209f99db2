package recovery

import (
	"errors"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// Answer serves a piece of another node's repair. It runs off the loop, and
// tells sent the size of each piece of a whole copy that it reads from the store.
func (m *Manager) Answer(r *wire.RepairRequest, sent func(bytes int)) (wire.Message, error) {
	if r.From != 0 {
		return m.builder.Relay.Fetch(*r)()
	}
	reply, err := m.Unreplayed.Serve(m.builder.Store, r)
	if piece, ok := reply.(*wire.RepairWhole); ok {
		sent(len(piece.Data))
	}
	if failure, ok := errors.AsType[*wire.Failure](err); ok && failure.Code == wire.NotHeld && !r.Part.ByContent() {
		m.env.Post(func() { m.DoubtPin(r.Shard, r.Seq) })
	} else if errors.Is(err, store.ErrDamaged) {
		// Any reader can meet old damage, so that must not take a replica out of service.
		m.env.Post(func() {
			if !m.DoubtPin(r.Shard, r.Seq) {
				m.env.Post(func() { m.FoundDamaged(r.Shard, err) })
			}
		})
	}
	if err != nil {
		if reply, err := m.builder.Asides.Answer(r); err == nil {
			return reply, nil
		}
	}
	return reply, err
}
