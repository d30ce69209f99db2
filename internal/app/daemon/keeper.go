package daemon

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/keeping"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

// keeperInboxBytes are room for some thousands of requests.
const keeperInboxBytes = 1 << 20

// A keeperEnv is a node's Env with a second loop, on which its keeper runs.
type keeperEnv struct {
	*env
	own     *loop
	service *keeping.Service
}

func (e *keeperEnv) Post(f func()) { e.own.Post(f) }

func (e *keeperEnv) Go(_ machine.Class, work, done func()) {
	go func() {
		work()
		e.Post(done)
	}()
}

// startKeeper has the node answer as a keeper from now on, which needs nothing of the sealers or of its shards.
func (p *process) startKeeper(ctx context.Context, disk vfs.FS) (_ *keeping.Service, err error) {
	e := &keeperEnv{env: p.env, own: newLoop(memory.Fixed(keeperInboxBytes), nil)}
	if e.service, err = keeping.Open(e, disk, p.Path(registry.DataDir)); err != nil {
		return nil, err
	}
	p.env.keeper.Store(e)
	go e.own.run(ctx, e.service, e.Now)
	return e.service, nil
}

// tookForKeeper gives a message to the node's keeper, if it is meant for that.
func (e *env) tookForKeeper(from wire.Peer, m wire.Message, sizeBytes int) bool {
	k := e.keeper.Load()
	if k == nil || !from.IsSealer() || !keeper.IsRequest(m) {
		return false
	}
	k.own.deliver(e.ctx, func() { k.service.Receive(from, m) }, sizeBytes)
	return true
}

// isKeepersAnswer reports whether m is one that a sealer's log waits for, so that it must overtake the crowd.
func (e *env) isKeepersAnswer(from wire.Peer, m wire.Message) bool {
	if _, answers := m.(*wire.KeeperAnswer); !answers {
		return false
	}
	state := e.gate.ledger()
	return state != nil && slices.Contains(state.Committee.All(), from)
}
