package keeping

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/statements"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file keeps the newest statement (S5). It is written with each root, here or in the WAL, and so costs no sync of its own.
// Only a new annex is fetched and written, with the statement that it came with.

// openStatements takes the stored statement once its name is durable, since the last process may have died before that.
func (s *Service) openStatements(fs vfs.FS, dir string) error {
	if s.statements = statements.Open(fs, dir, s.env.Log()); s.statements.Annexed() == nil {
		return nil
	}
	if err := durable.SyncDir(fs, dir); durable.IsFailedSync(err) {
		return err // R13
	} else if err != nil {
		s.statements = statements.New(fs, dir) // The next notice has it fetched again.
	}
	return nil
}

// Statements returns what the node has, which is nothing if s is nil. It may be called from anywhere.
func (s *Service) Statements() *statements.Holder {
	if s == nil {
		return new(statements.Holder)
	}
	return s.statements
}

// Recall takes a statement from the node's own disk, unless it is damaged or no news. It may be called from anywhere.
func (s *Service) Recall(statement []byte) {
	if held, err := s.statements.Join(&wire.Stated{Statement: statement}); err == nil {
		s.statements.Take(held)
	}
}

// Noticed takes a sealer's notice to this boot, with its statement. It is called on the node's loop, before Store gets that notice's root.
func (s *Service) Noticed(sealer wire.Peer, n *wire.Notice) {
	if !s.noticed {
		s.noticed = true
		s.env.Post(s.HadNotice)
	}
	held, err := s.statements.Join(&wire.Stated{Statement: bytes.Clone(n.Statement)})
	if err != nil || held.Epoch != n.Epoch {
		return
	}
	s.firstEpoch.CompareAndSwap(0, n.Epoch)
	if s.statements.Take(held); held.Lists == nil {
		s.env.Post(func() { s.fetchAnnex(sealer) })
	}
}

// answerStatement may be called from anywhere.
func (s *Service) answerStatement(r *wire.StatementRequest) (*wire.Stated, error) {
	first, held := s.firstEpoch.Load(), s.statements.Annexed() // The answer is no older than this.
	reply, err := s.statements.Answer(r)
	if err == nil {
		reply.Stale = first == 0 || held == nil || held.Epoch < first
	}
	return reply, err
}

// fetchAnnex asks once. After a failure the next notice asks again, so a node never asks more often than it is told.
func (s *Service) fetchAnnex(sealer wire.Peer) {
	if s.fetching || s.statements.Newest().Lists != nil {
		return
	}
	s.fetching = true
	var unstored error
	s.env.Go(machine.Urgent, func() {
		reply, err := wire.As[*wire.Stated](s.env.Call(sealer, s.statements.Request()))
		if err != nil {
			return
		}
		held, err := s.statements.Join(reply)
		if err != nil || held.Lists == nil {
			return
		}
		// An archive counts on what a keeper has shown it of the retentions, so that is on the disk first.
		if unstored = s.statements.Store(held); unstored == nil {
			s.statements.Take(held)
		}
	}, func() {
		switch s.fetching = false; {
		case mayBeUnsynced(unstored):
			s.env.Fail(unstored) // R13
		case unstored != nil && !durable.IsFull(unstored):
			s.env.Log().Warn("the newest statement cannot be written", "error", unstored.Error())
		}
	})
}
