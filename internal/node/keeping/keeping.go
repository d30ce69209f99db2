// Package keeping is a node's service to the sealers (R14): it answers as their keeper, and stores the newest
// signed root, by which a founder whose log is too old finds that out. It stores the newest statement too.
//
// It is a machine of its own, which starts before the node and shares no loop with it. So sealing waits for no
// node's replay, registration or load.
package keeping

import (
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/statements"
	"github.com/shardroot/shardroot/internal/sealer/keeper"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// rootRest is how seldom a node that has never been a keeper writes its root. Its WAL has the others.
const rootRest = 2 * time.Minute

// A Service is a [machine.Machine]. Every node runs one, since any may be named a keeper at any time.
type Service struct {
	*keeper.Keeper
	env machine.Env

	newest  atomic.Pointer[Root]
	keeps   atomic.Bool
	logged  atomic.Uint64
	files   rootFiles
	writing bool
	writeAt time.Duration // the soonest for a node that has never been a keeper
	noticed bool          // this boot has had a notice; it belongs to the node's loop

	statements *statements.Holder
	fetching   bool
	firstEpoch atomic.Uint64 // of the first statement that a sealer gave this boot
}

// Open reads the keeper's files in a node's folder, and blocks.
func Open(env machine.Env, fs vfs.FS, dir string) (*Service, error) {
	s := &Service{env: env, files: rootFiles{fs: fs, dir: dir}}
	var err error
	if s.Keeper, err = keeper.Open(env, fs, dir, func() []byte { return s.Newest().Signed }); err != nil {
		return nil, err
	}
	s.AwaitNotice()
	root, err := s.files.open(env.Log())
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.newest.Store(&root)
	if err := s.openStatements(fs, dir); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.Recall(root.statement)
	return s, nil
}

// Newest returns the newest root that the node has had. It may be called from anywhere.
func (s *Service) Newest() Root { return *s.newest.Load() }

// Store has a root written soon, unless it is no news. Nothing waits for that. It is called on the node's loop.
func (s *Service) Store(root Root) {
	if root.Epoch > s.Newest().Epoch {
		s.newest.Store(&root)
		s.env.Post(s.write)
	}
}

// Logged tells that the node's WAL is getting an epoch's notice. It is called on the node's loop.
func (s *Service) Logged(epoch uint64) {
	s.logged.Store(epoch)
	s.env.Post(s.write)
}

// Keeps reports whether the node has ever been a keeper, which one that is nil has not. It may be called from anywhere.
func (s *Service) Keeps() bool { return s != nil && s.keeps.Load() }

func (s *Service) write() {
	root := s.Newest()
	if s.keeps.Store(s.Stored() != (wire.Register{})); s.writing || root.Epoch <= s.files.epoch() {
		return
	}
	// After a start, a root that is far ahead of the WAL's notice would make the node refuse to serve that.
	if !s.Keeps() && s.writeAt != 0 && (s.env.Now() < s.writeAt || s.logged.Load() < root.Epoch) {
		return
	}
	if held := s.statements.Annexed(); held != nil {
		root.statement = held.Signed
	}
	var err error
	s.writing = true
	s.env.Go(machine.Urgent, func() { err = s.files.write(root) }, func() {
		// After an error the next root tries again.
		switch s.writing = false; {
		case err == nil:
			s.writeAt = s.env.Now() + rootRest
			s.write()
		case errors.Is(err, errSync):
			s.env.Fail(err)
		case !durable.IsFull(err):
			s.env.Log().Warn("the newest root cannot be written", "error", err.Error())
		}
	})
}

// PeerDown implements machine.Machine.
func (*Service) PeerDown(wire.Peer) {}

// Tick implements machine.Machine.
func (*Service) Tick() {}

// TickDue implements machine.Sleeper. A keeper only ever answers.
func (*Service) TickDue() time.Duration { return math.MaxInt64 }

// Answer implements machine.Machine.
func (s *Service) Answer(_ wire.Peer, request wire.Message) (wire.Message, error) {
	if r, ok := request.(*wire.StatementRequest); ok {
		return s.answerStatement(r)
	}
	return nil, wire.Failf(wire.Denied, "a keeper does not answer a %T", request)
}
