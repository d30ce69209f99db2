package archivist

import (
	"bytes"
	"context"
	"errors"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/statements"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// This file keeps the newest statement (S5), and says which epochs that lets expire.

var errNoAnnex = errors.New("the statement came without its annex")

// Statements returns what the archive has.
func (a *Archive) Statements() *statements.Holder { return a.statements }

// takeStated checks an answer to a.statements.Request, and holds it if it is news. Unless it returns
// an error, the archive then goes by that statement or a later one. Calls must not overlap.
func (a *Archive) takeStated(reply *wire.Stated) error {
	old := a.statements.Annexed()
	if old != nil && bytes.Equal(old.Signed, reply.Statement) {
		return nil
	} else if _, err := a.key.Load().CheckStatement(reply.Statement); err != nil {
		return err
	}
	held, err := a.statements.Join(reply)
	if err != nil || old != nil && held.Epoch <= old.Epoch {
		return err
	} else if held.Lists == nil {
		return errNoAnnex
	}
	a.statements.Take(held)
	return nil
}

// storeStatements writes each new statement until ctx ends. The lease does not wait for that, since a restart ends it.
// So a disk whose writes are slow stops no reads. After any failure but an fsync's, the next statement is tried.
func (a *Archive) storeStatements(ctx context.Context) {
	for next := uint64(0); ; {
		held := a.statements.Await(ctx, (*statements.Holder).Annexed, next)
		if held == nil || held.Epoch < next {
			return
		} else if next = held.Epoch + 1; held == a.storedStatement.Load() {
			continue
		}
		if err := a.statements.Store(held); err == nil {
			a.storedStatement.Store(held)
		} else if durable.IsFailedSync(err) {
			a.cfg.Fail(err) // R13
		} else if !durable.IsFull(err) {
			a.cfg.Log.Warn("the newest statement cannot be written", "error", err.Error())
		}
	}
}

// answerStatement gives the statement that the archive will go by even after a crash. A change of the retention waits for that.
func (a *Archive) answerStatement() (wire.Message, error) {
	if held := a.storedStatement.Load(); held != nil {
		return &wire.Stated{Statement: held.Signed}, nil
	}
	return nil, wire.Failf(wire.Unavailable, "%v has stored no statement", a.cfg.Self)
}

// statedExpiry reports whether an epoch has expired by the newest statement. Like upkeep.retained, that takes both the count
// of epochs and the roots' times. If a root is out of reach the count has to do, and the error says that it is not sure.
func (a *Archive) statedExpiry(epoch uint64) (expired bool, err error) {
	held, d := a.statements.Annexed(), a.directory.Load()
	if held == nil || held.Lists.EpochInterval == 0 || d != nil && d.Epoch >= held.Epoch && d.Leased.Has(epoch) {
		return false, nil
	}
	for _, run := range held.Lists.Leased {
		if wire.Epochs(run).Has(epoch) {
			return false, nil
		}
	}
	if epoch < held.Expired {
		return true, nil
	}
	retentions := []wire.PastRetention{{For: held.Lists.Retention, Until: held.Epoch}}
	for _, r := range held.Lists.Shorter {
		retentions = append(retentions, wire.PastRetention(r))
	}
	for _, r := range retentions {
		if epoch >= r.First(held.Lists.EpochInterval) {
			continue
		}
		then, err := a.Root(epoch)
		if err != nil {
			return true, err
		}
		until := held.Time
		if r.Until != held.Epoch {
			root, err := a.Root(r.Until)
			if err != nil {
				return true, err
			}
			until = root.Time
		}
		if until.Sub(then.Time) > r.For {
			return true, nil
		}
	}
	return false, nil
}
