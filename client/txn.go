package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// Limits on a transaction.
const (
	MaxTxnKeys  = wire.MaxTxnKeys  // 128, written or checked
	MaxTxnBytes = wire.MaxTxnBytes // 2 MiB of keys and values
)

// A Txn is a transaction. If all its conditions and checks hold, one root shows all its
// writes, and otherwise no root shows any. Its keys may be in any shards.
type Txn struct {
	// There must be a write. No key may be written twice, or checked twice.
	Writes []Write
	Checks []Check
	// These are as in a Write, and take the place of the writes' own.
	RetryOf, ResendOf RequestID
}

// A Check requires a key to have a certain value, or none. It needs no right to write that key.
type Check struct {
	Key       []byte
	ValueHash *[32]byte // the SHA-256 of the value; nil means that there is no record
}

// Unchanged returns the check that a key is still as it was read.
func Unchanged(a *Answer) Check {
	if !a.Present {
		return Check{Key: a.Key}
	}
	return Check{Key: a.Key, ValueHash: new(sha256.Sum256(a.Value))}
}

// Commit sends a transaction and waits for its outcome, which is never Superseded. An error means
// that nothing was sent; without one, the caller must look at Result.Outcome. It retries, and ends
// with ctx, as Submit does. GetMany at Result.Epoch proves all the writes with one receipt.
func (c *Client) Commit(ctx context.Context, t Txn) (Result, error) {
	if err := c.rights.check(); err != nil {
		return Result{}, err
	}
	whole, err := t.encode()
	for i := 0; i < len(whole.Ops) && err == nil; i++ {
		err = c.checkKept(whole.Ops[i].Key)
	}
	refusal := c.rights.refusal(err, err == nil && c.rights.id.MayCommit(&whole))
	if refusal.reason != "" {
		return refusal.result(cmp.Or(t.RetryOf, t.ResendOf), 0, t.RetryOf != RequestID{}, ""), nil
	}
	date, err := c.readyToWrite(ctx)
	if err != nil {
		return Result{}, err
	}
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	id, term := c.writer.begin(t.RetryOf, t.ResendOf, c.writer.signer.NewID(date.Epoch, random), date)
	if refusal := term.refusal(id, date); refusal.reason != "" {
		return refusal.result(t.ResendOf, 0, false, ""), nil
	}
	result := make(chan Result, 1)
	done := c.rights.explain(func(_ int, r Result) { result <- r })
	c.writer.commit(&submission{ctx: ctx, done: done}, newTransaction(whole, id, term))
	r := <-result
	if r.Reason == BadInput && r.Detail == "" && whole.KeyBytes()*len(whole.Ops) > wire.NarrowTxnBytes {
		r.Detail = "its keys are probably too long, in too many shards, for the memory of a node"
	}
	return r, nil
}

// Validate returns why Commit would refuse t as BadInput, or nil.
func (t *Txn) Validate() error {
	_, err := t.encode()
	return err
}

// encode returns t as it is signed, with its own copy of the keys and values, since a part may
// still be on its way when another has settled the transaction. It has no id.
func (t *Txn) encode() (whole wire.Txn, err error) {
	if err := checkEarlierIDs(t.RetryOf, t.ResendOf); err != nil {
		return whole, err
	}
	written := make(map[string]int, min(len(t.Writes), MaxTxnKeys))
	for i := range t.Writes {
		w := &t.Writes[i]
		op := wire.Op{Key: w.Key, Value: w.Value}
		if w.Delete {
			op.Kind = wire.OpDelete
		}
		if op.Condition, op.ValueHash, err = w.condition(); err != nil {
			return whole, fmt.Errorf("key %.80q: %w", w.Key, err)
		}
		if w.RetryOf != (RequestID{}) || w.ResendOf != (RequestID{}) {
			return whole, errors.New("a write in a transaction has no id of its own; set Txn.RetryOf")
		}
		written[string(w.Key)], whole.Ops = i, append(whole.Ops, op)
	}
	for _, check := range t.Checks {
		op := wire.Op{Kind: wire.OpCheck, Key: check.Key, Condition: wire.IfAbsent}
		if check.ValueHash != nil {
			op.Condition, op.ValueHash = wire.IfValueHash, *check.ValueHash
		}
		i, isWritten := written[string(check.Key)]
		if !isWritten {
			whole.Ops = append(whole.Ops, op)
			continue
		}
		write := &whole.Ops[i]
		if write.Condition != wire.Always && (write.Condition != op.Condition || write.ValueHash != op.ValueHash) {
			return whole, fmt.Errorf("key %.80q has two different conditions", check.Key)
		}
		write.Condition, write.ValueHash = op.Condition, op.ValueHash
		delete(written, string(check.Key)) // A second check is a repeat.
	}
	slices.SortFunc(whole.Ops, func(a, b wire.Op) int { return bytes.Compare(a.Key, b.Key) })
	if err := whole.Validate(); err != nil {
		return whole, err
	}
	for i := range whole.Ops {
		op := &whole.Ops[i]
		op.Key, op.Value = bytes.Clone(op.Key), bytes.Clone(op.Value)
	}
	return whole, nil
}
