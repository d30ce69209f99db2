package archivist

import (
	"context"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/statements"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file keeps the newest statement (S5). An archive gets no notices, so it asks.

// Statements returns what the archive has.
func (a *Archive) Statements() *statements.Holder { return a.statements }

// followStatements asks the sealers twice an epoch, until ctx ends.
func (a *Archive) followStatements(ctx context.Context) {
	for going := true; going; going = wait.For(ctx, a.cfg.Settings.EpochInterval/2) {
		_ = askSealers(a, a.statements.Request(), a.takeStated) // The follower warns of sealers that do not answer.
	}
}

// takeStated checks an answer to a.statements.Request, and holds and stores it if it is news.
func (a *Archive) takeStated(reply *wire.Stated) error {
	if _, err := a.key.Load().CheckStatement(reply.Statement); err != nil {
		return err
	}
	a.storingStatement.Lock()
	defer a.storingStatement.Unlock()
	held, err := a.statements.Join(reply)
	if old := a.statements.Annexed(); err != nil || held.Lists == nil || old != nil && held.Epoch <= old.Epoch {
		return err
	}
	a.statements.Take(held)
	if err := a.statements.Store(held); err != nil && !durable.IsFull(err) {
		a.cfg.Log.Warn("the newest statement cannot be written", "error", err.Error())
	}
	return nil
}
