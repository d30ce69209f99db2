package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"sync"

	"github.com/shardroot/shardroot/internal/client/outcomes"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/kept"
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

	// RetryOf is the last Result.ID of this same write, if it has ended Unknown
	// before. The two are then applied at most once.
	RetryOf RequestID
	// ResendOf is the Result.ID of this same write, if it has only ended Refused before. The
	// write then keeps that id. A refusal is proven, so it is just as safe to leave this out.
	ResendOf RequestID
}

// A RequestID tells the attempts at one write from other writes (R7).
type RequestID struct {
	Epoch uint64 // sealed before the write was first sent
	Nonce [16]byte
	// Deadline is a beat that no signature of the write outlasts, so a retry may raise
	// it. It is zero in the ids of earlier releases, of which no refusal can be proven.
	Deadline uint64
}

// String returns the id in hex. It is as the HTTP API spells it, and then has any deadline.
func (id RequestID) String() string {
	b := httpwire.FormatID(wire.RequestID{Epoch: id.Epoch, Nonce: id.Nonce})
	if id.Deadline != 0 {
		b = binary.BigEndian.AppendUint64(b, id.Deadline)
	}
	return hex.EncodeToString(b)
}

// ParseRequestID reverses RequestID.String.
func ParseRequestID(text string) (RequestID, error) {
	const plainBytes = 24
	var deadline uint64
	b, err := hex.DecodeString(text)
	if len(b) == plainBytes+8 {
		b, deadline = b[:plainBytes], binary.BigEndian.Uint64(b[plainBytes:])
	}
	id, ok := (&httpwire.Query{ID: b}).RequestID()
	if err != nil || !ok {
		return RequestID{}, fmt.Errorf("%.70q is not a request id", text)
	}
	return RequestID{Epoch: id.Epoch, Nonce: id.Nonce, Deadline: deadline}, nil
}

// An Outcome is how a write ended.
type Outcome uint8

// The outcomes. Only Sealed is an acknowledgement. None but Unknown rests on a node's word.
const (
	// Unknown means that the write may or may not be applied, now or later.
	// Write.RetryOf makes it safe to try again.
	Unknown = Outcome(wire.Unknown)
	// Sealed means that the root of Result.Epoch has the write.
	Sealed = Outcome(wire.Sealed)
	// Superseded means that a later write to the key landed in the same epoch.
	Superseded = Outcome(wire.Superseded)
	// Refused means that the write was not applied and never will be. It was never sent, or
	// its condition failed, or its deadline has passed without it.
	Refused = Outcome(wire.Refused)
)

func (o Outcome) String() string { return wire.Outcome(o).String() }

// A Reason says why a write was refused or its outcome is unknown. Only ConditionFailed is proven. Most others are
// what a node said of the last attempt.
type Reason string

// The reasons that callers most often act on. The HTTP API lists the others.
const (
	ConditionFailed Reason = "condition_failed" // as decided in Result.Epoch
	NoQuorum        Reason = "no_quorum"
	Overloaded      Reason = "overloaded"
	DiskFull        Reason = "disk_full"   // deletes are still taken
	MemoryFull      Reason = "memory_full" // likewise
	RateLimited     Reason = "rate_limited"
	IDTooOld        Reason = "id_too_old" // with Unknown: it can no longer be applied, but may have been
	Conflict        Reason = "conflict"   // others kept a transaction from its keys, or one of its shards lacked its part
	Forbidden       Reason = "forbidden"
	BadInput        Reason = "bad_input"
	Unreachable     Reason = "unreachable" // the connection to the primary failed
	Unconfirmed     Reason = "unconfirmed" // a node called it decided, and gave no proof
	Expired         Reason = "expired"     // its shard did not get to it before its deadline
	NoRoot          Reason = "no_root"     // no new roots come, so nothing is sent and nothing can be proven
	Canceled        Reason = "canceled"    // the context ended, or the client was closed

	notPrimary Reason = "not_primary"
	timedOut   Reason = "timed_out"
	recovering Reason = "recovering"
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
// Options.MaxPendingBytes are under way. Unless it returns an error, which
// means that nothing was sent, it calls done once for each write with its
// index. The calls come from several goroutines and must not block.
//
// Keys and values must not change until then. If ctx ends, the undecided
// writes end at once: Refused if they were never sent, else Unknown.
func (c *Client) Submit(ctx context.Context, writes []Write, done func(i int, r Result)) error {
	if err := c.rights.check(); err != nil {
		return err
	}
	date, err := c.readyToWrite(ctx)
	if err != nil || len(writes) == 0 {
		return err
	}
	var random [8]byte
	_, _ = rand.Read(random[:]) // It never fails.
	all, valid := make([]pending, len(writes)), make([]*wire.Write, 0, len(writes))
	s := &submission{ctx: ctx, done: c.rights.explain(done)}
	for i := range writes {
		p := &all[i]
		p.from, p.index = s, i
		if p.last = c.prepare(p, &writes[i], c.writer.signer.NewID(date.Epoch, random), date); p.last.reason == "" {
			valid = append(valid, &p.Write)
		}
		// Counting up from a random start keeps ids as distinct as random ones would be.
		binary.BigEndian.PutUint64(random[:], binary.BigEndian.Uint64(random[:])+1)
	}
	wire.HashWrites(valid)
	c.writer.submit(s, all)
	return nil
}

// prepare makes p stand for w, and returns why it is not to be sent, if it is not.
func (c *Client) prepare(p *pending, w *Write, fresh wire.RequestID, date outcomes.Date) verdict {
	p.Write = wire.Write{Key: w.Key, Value: w.Value, Delete: w.Delete}
	p.ID, p.term = c.writer.begin(w.RetryOf, w.ResendOf, fresh, date)
	p.inDoubt, p.left = p.term.live, p.term.given
	var invalid error
	if p.Condition, p.ValueHash, invalid = w.condition(); invalid == nil {
		invalid = cmp.Or(checkEarlierIDs(w.RetryOf, w.ResendOf), p.Validate(), c.checkKept(w.Key))
	}
	if refusal := c.rights.refusal(invalid, c.rights.id.MayWrite(&p.Write)); refusal.reason != "" {
		return refusal
	}
	return p.term.refusal(p.ID, date)
}

func checkEarlierIDs(retryOf, resendOf RequestID) error {
	if retryOf != (RequestID{}) && resendOf != (RequestID{}) && (retryOf.Epoch != resendOf.Epoch || retryOf.Nonce != resendOf.Nonce) {
		return errors.New("RetryOf and ResendOf name different ids")
	}
	return nil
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

// checkKept returns why no node would take a write of key, if that is because of its prefix.
func (c *Client) checkKept(key []byte) error {
	if c.kept.Of(key) == nil {
		return nil
	}
	return kept.ValidateKey(key)
}
