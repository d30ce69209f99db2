package recovery

import (
	"errors"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// Answer serves a piece of another node's repair, in its turn. It runs off the loop.
func (m *Manager) Answer(r *wire.RepairRequest) (reply wire.Message, err error) {
	m.builder.Env.Do(machine.UpkeepUnless(!r.Patient), func() { reply, err = m.Unreplayed.Serve(m.builder.Store, r) })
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
