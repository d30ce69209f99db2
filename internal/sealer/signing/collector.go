// Package signing signs each committed epoch, and gathers the other sealers' signatures until a majority's make
// the signed root (R4). It does no I/O, and its times are those of machine.Env.Now.
package signing

import (
	"maps"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/chronicle"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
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
	early    map[uint64][]wire.Signature
	askAt    time.Duration
	signedAt time.Duration // when a root last got its majority, or the wait was reset
}

// Work is what an event leaves the sealer to do.
type Work struct {
	// Broadcast, unless nil, goes to every other sealer.
	Broadcast wire.Message
	// Replies go to the sealer that was heard.
	Replies []wire.Message
	// Signed, unless nil, has just got its majority. It changes no more.
	Signed *Tally
	// Err ends the sealer.
	Err error
}

// New returns a Collector that has signed nothing.
func New(signer Signer) *Collector {
	return &Collector{signer: signer, tallies: map[uint64]*Tally{}, early: map[uint64][]wire.Signature{}}
}

// Sign signs the newest epoch that the log has committed.
func (c *Collector) Sign(head ledger.Head, now time.Duration) Work {
	t, early := c.signer.Tally(&head), c.early[head.Epoch]
	delete(c.early, head.Epoch)
	maps.DeleteFunc(c.early, func(epoch uint64, _ []wire.Signature) bool { return epoch+Epochs < head.Epoch })
	maps.DeleteFunc(c.tallies, func(epoch uint64, _ *Tally) bool { return epoch+Epochs < head.Epoch })
	c.tallies[head.Epoch], c.newest, c.askAt = t, t, now+askInterval
	w := Work{Broadcast: &wire.RootSignature{Epoch: head.Epoch, Signature: t.own}}
	w.Signed, w.Err = c.count(t, now, early...)
	return w
}

// Hear takes another sealer's signature, which may be false.
func (c *Collector) Hear(m *wire.RootSignature, now time.Duration) (w Work) {
	t := c.tallies[m.Epoch]
	if t == nil {
		soon := c.newest != nil && m.Epoch > c.newest.Epoch() && m.Epoch-c.newest.Epoch() <= Epochs
		if soon && m.Signature != (wire.Signature{}) && !signedBy(c.early[m.Epoch], m.Signature.Sealer) {
			c.early[m.Epoch] = append(c.early[m.Epoch], m.Signature)
		}
		return w
	}
	if m.Ask {
		// The asker gets every signature at hand, since it may not reach those who made them.
		for _, signature := range t.signatures {
			w.Replies = append(w.Replies, &wire.RootSignature{Epoch: m.Epoch, Signature: signature})
		}
	}
	w.Signed, w.Err = c.count(t, now, m.Signature)
	return w
}

// Tick asks for the signatures that the newest epoch lacks. It must follow a Sign.
func (c *Collector) Tick(now time.Duration) Work {
	if c.newest.signedRoot != nil || now < c.askAt {
		return Work{}
	}
	c.askAt = now + askInterval
	return Work{Broadcast: &wire.RootSignature{Epoch: c.newest.Epoch(), Signature: c.newest.own, Ask: true}}
}

// count adds signatures, and finishes the signed root with the last one needed. It then returns t.
func (c *Collector) count(t *Tally, now time.Duration, signatures ...wire.Signature) (_ *Tally, err error) {
	if t.signedRoot != nil || !t.Add(signatures...) {
		return nil, nil
	}
	if t.signedRoot, err = chronicle.Assemble(c.signer.Key(), t.head, t.signatures); err != nil {
		return nil, err
	}
	c.signedAt = now
	return t, nil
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

// ResetWait has Waited count from now.
func (c *Collector) ResetWait(now time.Duration) { c.signedAt = now }

// Waited returns for how long no root has got its majority, or zero if the newest has. It must follow a Sign.
func (c *Collector) Waited(now time.Duration) time.Duration {
	if c.newest.signedRoot != nil {
		return 0
	}
	return now - c.signedAt
}
