package archivist

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/proving"
)

// This file answers reads: it finds their cuts, and has package proving do the rest. reads.Service documents the methods.

// batchTime is after how long a batch of keys begins no further cut. Its reader asks again for the rest.
const batchTime = time.Second

var errBatchTooSlow = httpwire.Errorf(httpwire.Overloaded, "the batch has had its time")

// AtHand reports whether an epoch has been read lately.
func (a *Archive) AtHand(epoch uint64, _ []byte) bool {
	_, ok := a.roots.get(epoch)
	return ok
}

// Key implements api.Prover.
func (a *Archive) Key(dst []byte, epoch uint64, key []byte) (proving.Found, error) {
	one := []proving.Lookup{{Epoch: epoch, Key: key}}
	one[0].Proof = a.Keys(dst, one, nil)
	return one[0].Found, one[0].Err
}

// Keys implements api.Prover. The lookups of one cut share its list and its terms.
func (a *Archive) Keys(dst []byte, lookups []proving.Lookup, admit func(bytes int) error) []byte {
	var left []*proving.Lookup
	for i := range lookups {
		if lookups[i].Err == nil {
			left = append(left, &lookups[i])
		}
	}
	slices.SortFunc(left, func(x, y *proving.Lookup) int {
		return cmp.Or(cmp.Compare(x.Epoch, y.Epoch), bytes.Compare(x.Key, y.Key))
	})
	var full error // refuses all that are left
	sizeBytes := 0
	for began := time.Now(); len(left) > 0; {
		c, n, err := (*cut)(nil), 1, full
		if err == nil {
			c, err = a.cutOf(left[0].Epoch, left[0].Key)
		}
		for err == nil && n < len(left) && left[n].Epoch == c.epoch && c.Covers(left[n].Key) {
			n++
		}
		if err == nil {
			err = a.inTurn(c, func(r *reader) error {
				return r.shard.Keys(left[:n], func(bytes int) error {
					if admit != nil {
						full = admit(bytes)
					}
					if full == nil {
						a.proofs.Add(1)
					}
					return full
				})
			})
		}
		for _, l := range left[:n] {
			if l.Proof == nil {
				l.Found, l.Err = proving.Found{}, err
			}
			sizeBytes += len(l.Proof)
		}
		if left = left[n:]; full == nil && time.Since(began) > batchTime {
			full = errBatchTooSlow
		}
	}
	dst = slices.Grow(dst, sizeBytes)
	for i := range lookups {
		if l, at := &lookups[i], len(dst); l.Proof != nil {
			dst = append(dst, l.Proof...)
			l.Proof = slices.Clip(dst[at:])
		}
	}
	return dst
}

// Range implements api.Prover.
func (a *Archive) Range(dst []byte, epoch uint64, q proof.Question) ([]byte, error) {
	c, err := a.cutOf(epoch, append([]byte{}, q.First()...))
	if err != nil {
		return nil, err
	}
	err = a.inTurn(c, func(r *reader) (err error) {
		if dst, err = r.shard.Range(dst, q); err == nil {
			a.proofs.Add(1)
		}
		return err
	})
	return dst, err
}

// Diff implements api.Prover.
func (a *Archive) Diff(dst []byte, since, epoch uint64, spans []proof.Span, keysOnly bool) ([]byte, error) {
	first := append([]byte{}, spans[0].Start...)
	newer, err := a.cutOf(epoch, first)
	if err != nil {
		return nil, err
	}
	older, err := a.cutOf(since, first)
	if err != nil {
		return nil, err
	}
	end := newer.Hi
	if len(older.Hi) > 0 && page.Below(older.Hi, end) {
		end = older.Hi
	}
	err = a.inTurn(newer, func(r *reader) error {
		before, err := a.newReader(older)
		if err != nil {
			return err
		}
		if dst, err = r.shard.Diff(dst, &before.shard, spans, end, keysOnly); err == nil {
			a.proofs.Add(1)
		}
		return err
	})
	return dst, err
}

// Shard implements api.Prover.
func (a *Archive) Shard(dst []byte, epoch uint64, shard uint32) ([]byte, error) {
	c, err := a.numberedCut(epoch, shard)
	if err != nil {
		return nil, err
	}
	return proof.AppendShard(dst, c.TopA, c.TopB), nil
}

// Changes implements api.Prover.
func (a *Archive) Changes(dst []byte, since, epoch uint64, shard uint32) ([]byte, error) {
	newer, err := a.numberedCut(epoch, shard)
	if err != nil {
		return nil, err
	}
	older, err := a.cutOf(since, append([]byte{}, newer.Lo...))
	if err != nil {
		return nil, err
	}
	if older.Shard != shard || !bytes.Equal(older.Lo, newer.Lo) || !bytes.Equal(older.Hi, newer.Hi) {
		return nil, httpwire.Errorf(httpwire.NotFound, "shard %d had another range at epoch %d", shard, since)
	}
	if older.Data == newer.Data { // No slot differs, so no list is needed.
		return new(newer.asShard()).Changes(dst, new(older.asShard()))
	}
	err = a.inTurn(newer, func(r *reader) error {
		before, err := a.newReader(older)
		if err != nil {
			return err
		}
		if err := cmp.Or(before.checkList(), r.checkList()); err != nil {
			return err
		}
		dst, err = r.shard.Changes(dst, &before.shard)
		return err
	})
	return dst, err
}

// Pages implements api.Prover.
func (a *Archive) Pages(epoch uint64, shard uint32, start []byte, keysOnly bool) (pages []httpwire.Page, next []byte, _ error) {
	c, err := a.numberedCut(epoch, shard)
	if err != nil {
		return nil, nil, err
	} else if len(start) > 0 && !c.Covers(start) {
		return nil, nil, httpwire.Errorf(httpwire.NotFound, "at epoch %d those keys are not shard %d's", epoch, shard)
	}
	err = a.inTurn(c, func(r *reader) (err error) {
		if pages, next, err = r.shard.Pages(page.MaxKey(start, c.Lo), keysOnly); err != nil {
			return err
		}
		return r.checkList()
	})
	return pages, next, err
}

// Commitments implements api.Prover. It gathers from the other archives the shards that this one does not keep.
func (a *Archive) Commitments(epoch uint64) ([]httpwire.ShardCommitment, error) {
	if a.library.Find(epoch) == nil || !a.serves(epoch) {
		return nil, a.lacks(epoch, []byte{})
	}
	a.listing.Lock()
	defer a.listing.Unlock()
	s, err := a.archivedAt(epoch, wire.KeyRange{})
	if err != nil {
		return nil, a.failed(err, epoch, []byte{})
	}
	claims, listed := make([]commitment.Claim, len(s.shards)), make([]httpwire.ShardCommitment, len(s.shards))
	for i := range s.shards {
		claims[i] = commitment.Claim{Shard: s.shards[i].Shard, Lo: s.shards[i].Lo, Hi: s.shards[i].Hi, Data: s.shards[i].Data}
		listed[i] = httpwire.ShardCommitment(claims[i])
	}
	if err := commitment.CheckSum(a.params, s.root.Root, claims); err != nil {
		return nil, a.failed(err, epoch, []byte{})
	}
	return listed, nil
}
