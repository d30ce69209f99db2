// Package signing signs each committed epoch, and gathers the other sealers' signatures until a majority's make
// the signed root (R4) and the signed statement (S1). It does no I/O, and its times are those of machine.Env.Now.
package signing

import (
	"maps"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/chronicle"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/verify"
)

const (
	// Epochs is how far from the newest epoch signatures are gathered. The
	// chronicle's backfill completes what is left unsigned.
	Epochs = 16
	// askInterval is how often missing signatures are asked for.
	askInterval = 100 * time.Millisecond
)

// A Collector holds the tallies of the newest epochs.
type Collector struct {
	signer  Signer
	tallies map[uint64]*Tally
	newest  *Tally // nil until Sign is called
	// early has the unchecked signatures of epochs that are not yet applied here.
	early    map[uint64]unchecked
	askAt    time.Duration
	signedAt time.Duration // when a root last got its majority, or the wait was reset
}

// unchecked are some signatures of one epoch.
type unchecked struct{ ofRoot, ofStatement []wire.Signature }

// Work is what an event leaves the sealer to do.
type Work struct {
	// Broadcast, unless nil, goes to every other sealer.
	Broadcast wire.Message
	// Replies go to the sealer that was heard.
	Replies []wire.Message
	// Signed, unless nil, has just got its root's majority. Its Signatures change no more.
	Signed *Tally
	// Whole says that an epoch has just got the last signature that it needs.
	Whole bool
	// Err ends the sealer.
	Err error
}

// New returns a Collector that has signed nothing.
func New(signer Signer) *Collector {
	return &Collector{signer: signer, tallies: map[uint64]*Tally{}, early: map[uint64]unchecked{}}
}

// Sign signs the newest epoch that the log has committed, and its statement unless that is nil.
func (c *Collector) Sign(head ledger.Head, stated *ledger.Stated, now time.Duration) Work {
	t, early := c.signer.Tally(&head), c.early[head.Epoch]
	if stated != nil {
		t.stated = c.signer.tallyStatement(stated)
	}
	delete(c.early, head.Epoch)
	maps.DeleteFunc(c.early, func(epoch uint64, _ unchecked) bool { return epoch+Epochs < head.Epoch })
	maps.DeleteFunc(c.tallies, func(epoch uint64, _ *Tally) bool { return epoch+Epochs < head.Epoch })
	c.tallies[head.Epoch], c.newest, c.askAt = t, t, now+askInterval
	w := c.count(t, now, early)
	w.Broadcast = t.message(false)
	return w
}

// Hear takes another sealer's signatures, which may be false.
func (c *Collector) Hear(m *wire.RootSignature, now time.Duration) Work {
	t := c.tallies[m.Epoch]
	if t == nil {
		if c.newest != nil && m.Epoch > c.newest.Epoch() && m.Epoch-c.newest.Epoch() <= Epochs {
			c.early[m.Epoch] = c.early[m.Epoch].with(m)
		}
		return Work{}
	}
	var replies []wire.Message
	if m.Ask {
		replies = t.share()
	}
	w := c.count(t, now, unchecked{}.with(m))
	w.Replies = replies
	return w
}

// with returns u with the signatures of m, unless it has some by the same sealers.
func (u unchecked) with(m *wire.RootSignature) unchecked {
	add := func(list []wire.Signature, s wire.Signature) []wire.Signature {
		if s == (wire.Signature{}) || signedBy(list, s.Sealer) {
			return list
		}
		return append(list, s)
	}
	return unchecked{add(u.ofRoot, m.Signature), add(u.ofStatement, m.OfStatement)}
}

// share returns every signature at hand, since a sealer that asks may not reach those who made them.
func (t *Tally) share() (messages []wire.Message) {
	var ofStatement []verify.Signature
	if t.stated != nil {
		ofStatement = t.stated.signatures
	}
	for i := range max(len(t.signatures), len(ofStatement)) {
		m := &wire.RootSignature{Epoch: t.Epoch()}
		if i < len(t.signatures) {
			m.Signature = t.signatures[i]
		}
		if i < len(ofStatement) {
			m.OfStatement = wire.Signature(ofStatement[i])
		}
		messages = append(messages, m)
	}
	return messages
}

// Tick asks for the signatures that the newest epoch lacks. It must follow a Sign.
func (c *Collector) Tick(now time.Duration) Work {
	if c.newest.whole() || now < c.askAt {
		return Work{}
	}
	c.askAt = now + askInterval
	return Work{Broadcast: c.newest.message(true)}
}

// count adds signatures, and finishes the signed root and the signed statement, each with the last one needed.
func (c *Collector) count(t *Tally, now time.Duration, heard unchecked) (w Work) {
	if t.whole() {
		return w
	}
	if t.stated != nil {
		t.stated.add(c.signer.Key(), heard.ofStatement...)
	}
	if t.signedRoot == nil && t.Add(heard.ofRoot...) {
		if t.signedRoot, w.Err = chronicle.Assemble(c.signer.Key(), t.head, t.signatures); w.Err != nil {
			return w
		}
		w.Signed = t
	}
	if w.Whole = t.whole(); w.Whole {
		c.signedAt = now
	}
	return w
}

// Head returns what this sealer has lately signed for an epoch, or nil.
func (c *Collector) Head(epoch uint64) *ledger.Head {
	if t := c.tallies[epoch]; t != nil {
		return t.head
	}
	return nil
}

// SignedRoot returns that of a recent epoch, or nil while it lacks a majority.
func (c *Collector) SignedRoot(epoch uint64) []byte {
	if t := c.tallies[epoch]; t != nil {
		return t.signedRoot
	}
	return nil
}

// Statement returns that of a recent epoch, and reports whether the epoch has all its signatures.
func (c *Collector) Statement(epoch uint64) (_ Statement, whole bool) {
	t := c.tallies[epoch]
	if t == nil || t.stated == nil {
		return Statement{}, t != nil && t.whole()
	}
	return Statement{t.stated.Stated, t.stated.signed}, t.whole()
}

// ResetWait has Waited count from now.
func (c *Collector) ResetWait(now time.Duration) { c.signedAt = now }

// Waited returns for how long no root has got its majority, or zero if the newest has. It must follow a Sign.
func (c *Collector) Waited(now time.Duration) time.Duration {
	if c.newest.whole() {
		return 0
	}
	return now - c.signedAt
}
