package ledger

import (
	"fmt"
	"math/bits"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/shardroot/shardroot/internal/crypto/rootlog"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/verify"
)

// A Head is the end of the root log at one epoch. It is enough to sign that
// epoch and to go on from it, so a sealer can do both before it has the rest.
type Head struct {
	Epoch     uint64
	Root      verify.Root
	UnixMilli int64
	Inclusion tlog.RecordProof // of this epoch, in the log that ends with it
}

// Walk implements codec.Walker.
func (h *Head) Walk(c *codec.C) {
	codec.Uint(c, &h.Epoch)
	c.Fixed(h.Root[:])
	codec.Int(c, &h.UnixMilli)
	codec.Hashes(c, (*[]tlog.Hash)(&h.Inclusion))
	if h.Epoch >= 1<<53 || len(h.Inclusion) != bits.OnesCount64(h.Epoch) {
		c.Fail("the inclusion proof does not fit the epoch")
	}
}

// Header returns the epoch's leaf of the root log.
func (h *Head) Header() verify.Header {
	return verify.Header{Epoch: h.Epoch, Root: h.Root, Time: time.UnixMilli(h.UnixMilli)}
}

// Hashes returns the right edge of the log: every hash that this epoch's leaf
// completes or is joined with.
func (h *Head) Hashes() tlog.HashReader {
	tail := rootlog.NewTail(1)
	tail.Add(&verify.SignedRoot{Header: h.Header(), Checkpoint: verify.Checkpoint{Size: h.Epoch + 1}, Inclusion: h.Inclusion})
	return tail
}

// Checkpoint returns what the sealers sign for the epoch.
func (h *Head) Checkpoint() verify.Checkpoint {
	c, err := rootlog.Head(h.Epoch+1, h.Hashes())
	edgeSuffices(err)
	return c
}

// HeadOf returns that of a signed root whose checkpoint ends with it.
func HeadOf(s *verify.SignedRoot) Head {
	return Head{Epoch: s.Epoch, Root: s.Root, UnixMilli: s.Time.UnixMilli(), Inclusion: s.Inclusion}
}

// headAfter returns the first of a root log, which has the root and the date of its base.
func headAfter(base *verify.SignedRoot, start uint64) (h Head, err error) {
	h = HeadOf(base)
	h.Epoch = start
	h.Inclusion, err = rootlog.FirstInclusion(base, start)
	return h, err
}

// Then returns the Head of the next epoch, given its root and its date.
func (h *Head) Then(root verify.Root, unixMilli int64) Head {
	return h.next(root, &Seal{UnixMilli: unixMilli, StepsBack: true})
}

// next returns the Head that seal makes.
func (h *Head) next(root verify.Root, seal *Seal) Head {
	epoch, unixMilli := h.Epoch+1, seal.UnixMilli
	if !seal.StepsBack {
		unixMilli = max(unixMilli, h.UnixMilli+1)
	}
	inclusion, err := tlog.ProveRecord(int64(epoch+1), int64(epoch), h.Hashes())
	edgeSuffices(err)
	return Head{Epoch: epoch, Root: root, UnixMilli: unixMilli, Inclusion: inclusion}
}

func edgeSuffices(err error) {
	if err != nil {
		panic(fmt.Sprintf("ledger: the root log's edge lacks a hash: %v", err))
	}
}
