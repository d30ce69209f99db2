package client

import (
	"context"

	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// This file fetches what an auditor recomputes a root from. None of it comes
// with a proof, so the caller supplies the check.

// A Commitment is what a node claims of one shard at one epoch.
type Commitment struct {
	verify.Shard
	Data [64]byte // the data commitment D_s, as an uncompressed curve point
}

// Commitments fetches every shard's commitment at one epoch, in key order. If
// check returns an error, the node counts as lying and another is asked.
func (c *Client) Commitments(ctx context.Context, check func(Basis, []Commitment) error, options ...ReadOption) error {
	r, err := c.beginRead(ctx, options)
	if err != nil {
		return err
	}
	r.raiseFloor(c.router.HighestFloor())
	return newAsk(r, c.asker.BulkPace, httpwire.PathCommitments, new(r.query()), r.nearNodes(),
		func(ctx context.Context, n *remote.Node, reply *httpwire.Commitments) error {
			at, err := r.basis(ctx, n, &reply.Head)
			if err != nil {
				return err
			}
			all := make([]Commitment, len(reply.Shards))
			for i, s := range reply.Shards {
				all[i] = Commitment{verify.Shard{Number: s.Shard, Lo: s.Lo, Hi: s.Hi}, s.Data.RawBytes()}
			}
			if err := check(at, all); err != nil {
				return remote.BadProof(n, err)
			}
			if at.Signed != nil {
				c.log.show(at.Epoch)
			}
			return nil
		}).Run(ctx, c.asker)
}

// A Page is what a node claims that a slot holds: the records in [Lo, Hi).
type Page struct {
	Slot    uint32
	Lo, Hi  []byte
	Records []PageRecord
}

// A PageRecord is a key with its value, or with the value's SHA-256 if only
// keys were asked for.
type PageRecord struct{ Key, Value []byte }

// Pages is a bounded piece of a shard's pages, in key order. Unless Next is
// empty, the next piece starts there. Next may lie inside the last page, whose
// other records then open the next piece under the same slot and fences.
type Pages struct {
	Pages []Page
	Next  []byte
	Node  string // the URL of the node that claims it
}

// Pages fetches the piece of a shard that starts at start, as it was at epoch.
// The first piece starts at shard.Lo.
func (c *Client) Pages(ctx context.Context, epoch uint64, shard verify.Shard, start []byte, keysOnly bool) (*Pages, error) {
	r, err := c.beginRead(ctx, []ReadOption{AtEpoch(epoch)})
	if err != nil {
		return nil, err
	}
	q := httpwire.Query{Epoch: r.epoch, Shard: httpwire.Some(uint64(shard.Number)), Start: start, KeysOnly: keysOnly, Local: true}
	piece := new(Pages)
	err = newAsk(r, c.asker.BulkPace, httpwire.PathPages, &q, r.holders(shard.Lo),
		func(_ context.Context, n *remote.Node, reply *httpwire.Pages) error {
			*piece = Pages{make([]Page, len(reply.Pages)), reply.Next, n.URL}
			for i, p := range reply.Pages {
				piece.Pages[i] = Page{p.Slot, p.Lo, p.Hi, make([]PageRecord, len(p.Records))}
				for j, record := range p.Records {
					piece.Pages[i].Records[j] = PageRecord(record)
				}
			}
			return nil
		}).Run(ctx, c.asker)
	if err != nil {
		return nil, err
	}
	return piece, nil
}
