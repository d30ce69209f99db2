package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"sync"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// Limits on a record.
const (
	MaxKeyBytes   = wire.MaxKeyBytes   // 1,024
	MaxValueBytes = wire.MaxValueBytes // 1 MiB
)

// A Write puts or deletes one record. Writes that are under way together are
// neither atomic nor ordered, even if they have one key. Those of a Txn are atomic.
type Write struct {
	Key, Value []byte
	Delete     bool

	// At most one condition may be set. IfValueHash is the SHA-256 that the
	// key's current value must have.
	IfAbsent    bool
	IfValueHash *[32]byte

	// RetryOf is the Result.ID of this same write, if it has ended Unknown
	// before. The two are then applied at most once.
	RetryOf RequestID
	// ResendOf is the Result.ID of this same write, if it has only ended Refused before.
	// Under a new id, a dishonest primary could apply the refused copy as well.
	ResendOf RequestID
}

// A RequestID tells the attempts at one write from other writes (R7).
type RequestID struct {
	Epoch uint64 // sealed before the write was first sent
	Nonce [16]byte
	Bound bool // to the write key that the nonce starts with
}

// String returns the id in hex, as the HTTP API spells it.
func (id RequestID) String() string {
	return hex.EncodeToString(httpwire.FormatID(wire.RequestID(id)))
}

// ParseRequestID reverses RequestID.String.
func ParseRequestID(text string) (RequestID, error) {
	b, err := hex.DecodeString(text)
	id, ok := (&httpwire.Query{ID: b}).RequestID()
	if err != nil || !ok {
		return RequestID{}, fmt.Errorf("%.60q is not a request id", text)
	}
	return RequestID(id), nil
}

// An Outcome is how a write ended.
type Outcome uint8

// The outcomes. Only Sealed is an acknowledgement.
const (
	// Unknown means that the write may or may not be applied, now or later.
	// Write.RetryOf makes it safe to try again.
	Unknown = Outcome(wire.Unknown)
	// Sealed means that a proof at Result.Epoch shows the write. That is the primary's word until it is read.
	Sealed = Outcome(wire.Sealed)
	// Superseded means that a later write to the key landed in the same epoch, by the primary's word.
	Superseded = Outcome(wire.Superseded)
	// Refused means that every node which got the write has turned it down. An honest one never applies it then.
	// No proof backs that word: a dishonest primary can still apply it while its id lasts, about two minutes.
	Refused = Outcome(wire.Refused)
)

func (o Outcome) String() string { return wire.Outcome(o).String() }

// A Reason says why a write was refused or its outcome is unknown.
type Reason string

// The reasons that callers most often act on. The HTTP API lists the others.
const (
	ConditionFailed Reason = "condition_failed" // as decided in Result.Epoch
	NoQuorum        Reason = "no_quorum"
	Overloaded      Reason = "overloaded"
	DiskFull        Reason = "disk_full"   // deletes are still taken
	MemoryFull      Reason = "memory_full" // likewise
	RateLimited     Reason = "rate_limited"
	IDTooOld        Reason = "id_too_old" // the nodes may have forgotten the write's id
	Conflict        Reason = "conflict"   // others kept a transaction from its keys, or one of its shards lacked its part
	Forbidden       Reason = "forbidden"
	BadInput        Reason = "bad_input"
	Unreachable     Reason = "unreachable" // the connection to the primary failed
	Unconfirmed     Reason = "unconfirmed" // the primary named an epoch that no node showed to be signed
	Canceled        Reason = "canceled"    // the context ended, or the client was closed

	notPrimary Reason = "not_primary"
)

// A Result is how a write ended, after all its attempts.
type Result struct {
	Outcome  Outcome
	Epoch    uint64 // with Sealed, Superseded and ConditionFailed
	Reason   Reason // with Refused and Unknown
	Detail   string // more about Reason, for people; often empty
	ID       RequestID
	Attempts int
}

// Put writes one record and waits for the outcome. An error means that nothing
// was sent; without one, the caller must look at Result.Outcome.
func (c *Client) Put(ctx context.Context, key, value []byte) (Result, error) {
	return c.writeOne(ctx, Write{Key: key, Value: value})
}

// Delete is Put for removing a record. A key that has none is no error.
func (c *Client) Delete(ctx context.Context, key []byte) (Result, error) {
	return c.writeOne(ctx, Write{Key: key, Delete: true})
}

func (c *Client) writeOne(ctx context.Context, w Write) (Result, error) {
	results, err := c.Write(ctx, w)
	if err != nil {
		return Result{}, err
	}
	return results[0], nil
}

// Write is Submit that waits for all the results.
func (c *Client) Write(ctx context.Context, writes ...Write) ([]Result, error) {
	results := make([]Result, len(writes))
	var decided sync.WaitGroup
	decided.Add(len(writes))
	err := c.Submit(ctx, writes, func(i int, r Result) {
		results[i] = r
		decided.Done()
	})
	if err != nil {
		return nil, err
	}
	decided.Wait()
	return results, nil
}

// Submit starts writes and returns, after waiting for room if
// Options.MaxPendingBytes are under way, or 2,048 writes to one shard's kept prefixes.
// Unless it returns an error, which
// means that nothing was sent, it calls done once for each write with its
// index. The calls come from several goroutines and must not block.
//
// Keys and values must not change until then. If ctx ends, the undecided
// writes end at once: Refused if they cannot have been applied, else Unknown.
func (c *Client) Submit(ctx context.Context, writes []Write, done func(i int, r Result)) error {
	if err := c.rights.check(); err != nil {
		return err
	}
	epoch, err := c.recentEpoch(ctx)
	if err != nil || len(writes) == 0 {
		return err
	}
	var nonce [16]byte
	_, _ = rand.Read(nonce[:]) // It never fails.
	all, valid := make([]pending, len(writes)), make([]*wire.Write, 0, len(writes))
	s := &submission{ctx: ctx, done: c.rights.explain(func(i int) bool { return c.rights.id.MayWrite(&all[i].Write) }, done)}
	for i := range writes {
		all[i].from, all[i].index = s, i
		all[i].invalid = all[i].prepare(&writes[i], wire.RequestID{Epoch: epoch, Nonce: nonce})
		if all[i].invalid == nil {
			all[i].invalid = c.checkKept(writes[i].Key)
		}
		if increment(&nonce); all[i].invalid == nil {
			valid = append(valid, &all[i].Write)
		}
	}
	wire.HashWrites(valid)
	c.writer.submit(s, all)
	return nil
}

// increment counts up from a random start, which keeps nonces as distinct as
// fresh random ones would be.
func increment(nonce *[16]byte) {
	for i := range nonce {
		if nonce[i]++; nonce[i] != 0 {
			return
		}
	}
}

func (p *pending) prepare(w *Write, id wire.RequestID) error {
	p.Write = wire.Write{ID: id, Key: w.Key, Value: w.Value, Delete: w.Delete}
	earlier, err := earlierID(w.RetryOf, w.ResendOf)
	if earlier != (RequestID{}) {
		p.ID, p.inDoubt, p.left = wire.RequestID(earlier), w.RetryOf != RequestID{}, true
	}
	if err != nil {
		return err
	}
	if p.Condition, p.ValueHash, err = w.condition(); err != nil {
		return err
	}
	return p.Validate()
}

// earlierID returns the id under which something was sent before, or zero.
func earlierID(retryOf, resendOf RequestID) (RequestID, error) {
	id := cmp.Or(retryOf, resendOf)
	if resendOf != (RequestID{}) && resendOf != id {
		return id, errors.New("RetryOf and ResendOf name different ids")
	}
	return id, nil
}

func (w *Write) condition() (wire.Condition, wire.Hash, error) {
	switch {
	case w.IfAbsent && w.IfValueHash != nil:
		return 0, wire.Hash{}, errors.New("a write has at most one condition")
	case w.IfAbsent:
		return wire.IfAbsent, wire.Hash{}, nil
	case w.IfValueHash != nil:
		return wire.IfValueHash, *w.IfValueHash, nil
	}
	return wire.Always, wire.Hash{}, nil
}
