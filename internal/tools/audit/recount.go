package audit

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/verify"
)

// maxPageRecords bounds the memory that a lying node can make one page take.
const maxPageRecords = 1 << 22

// A Recount recomputes one shard's data commitment from its pages, and checks
// that they tile its range. It holds one page at a time.
type Recount struct {
	params   scheme.Params
	shard    verify.Shard
	keysOnly bool

	slot     uint32
	page     page.Page // the last one added, which may yet grow
	detached int       // how many of its records have keys of their own
	used     map[uint32]bool
	digests  terms
	records  int
}

// NewRecount starts a recount. With keysOnly, each value is its SHA-256 already.
func NewRecount(params scheme.Params, shard verify.Shard, keysOnly bool) *Recount {
	return &Recount{params: params, shard: shard, keysOnly: keysOnly, used: map[uint32]bool{}}
}

// Pages returns how many pages were added.
func (r *Recount) Pages() int { return len(r.used) }

// Records returns how many records were added.
func (r *Recount) Records() int { return r.records }

// Add takes the next page in key order, or more records of the last one.
func (r *Recount) Add(p *client.Page) error {
	continues := len(r.used) > 0 && p.Slot == r.slot && bytes.Equal(p.Lo, r.page.Lo) && bytes.Equal(p.Hi, r.page.Hi)
	if !continues {
		if err := r.begin(p); err != nil {
			return err
		}
	}
	for _, record := range p.Records {
		n := len(r.page.Records)
		switch {
		case len(record.Key) == 0 || len(record.Key) > page.MaxKeyBytes || !page.Within(record.Key, p.Lo, p.Hi):
			return fmt.Errorf("the page in slot %d holds the key %.80q, which it may not", p.Slot, record.Key)
		case n > 0 && bytes.Compare(r.page.Records[n-1].Key, record.Key) >= 0:
			return fmt.Errorf("the keys in slot %d do not ascend at %.80q", p.Slot, record.Key)
		case n == maxPageRecords:
			return fmt.Errorf("the page in slot %d has more than %d records", p.Slot, maxPageRecords)
		case !r.keysOnly:
			r.page.Records = append(r.page.Records, page.Record{Key: record.Key, ValueHash: sha256.Sum256(record.Value)})
		case len(record.Value) == sha256.Size:
			r.page.Records = append(r.page.Records, page.Record{Key: record.Key, ValueHash: [sha256.Size]byte(record.Value)})
		default:
			return fmt.Errorf("the key %.80q comes without a value hash", record.Key)
		}
	}
	r.records += len(p.Records)
	return nil
}

func (r *Recount) begin(p *client.Page) error {
	edge := r.shard.Lo
	if len(r.used) > 0 {
		if edge = r.page.Hi; bytes.Equal(edge, r.shard.Hi) {
			return fmt.Errorf("the page in slot %d lies past the end of the shard", p.Slot)
		}
		r.digestPage()
	}
	switch {
	case uint64(p.Slot) >= uint64(r.params.Slots()) || r.used[p.Slot]:
		return fmt.Errorf("slot %d is repeated or out of range", p.Slot)
	case !bytes.Equal(p.Lo, edge) || !page.Below(p.Lo, p.Hi) || len(p.Hi) > page.MaxKeyBytes:
		return fmt.Errorf("the page in slot %d leaves a gap or overlaps another", p.Slot)
	}
	r.slot, r.page, r.used[p.Slot] = p.Slot, page.Page{Lo: p.Lo, Hi: p.Hi, Records: r.page.Records[:0]}, true
	r.detached = 0
	return nil
}

func (r *Recount) digestPage() {
	r.digests.add(r.params.SlotField(r.shard.Number, r.slot), page.Digest(r.params, r.shard.Number, r.slot, &r.page))
}

// Check ends the recount. It returns nil only if the pages reach the end of the
// shard and add up to data, a client.Commitment's.
func (r *Recount) Check(data [64]byte) error {
	if len(r.used) == 0 || !bytes.Equal(r.page.Hi, r.shard.Hi) {
		return errors.New("the pages do not end where the shard does")
	}
	r.digestPage()
	if sum := r.digests.sum(); sum.RawBytes() != data {
		return errors.New("the records do not add up to the shard's commitment")
	}
	return nil
}

// fetch adds all the shard's pages and checks them.
func (r *Recount) fetch(ctx context.Context, c *client.Client, epoch uint64, claim client.Commitment) error {
	var sources []string
	finding := func(err error) error {
		return fmt.Errorf("%w: as served by %s: %w", client.ErrBadProof, strings.Join(sources, ", "), err)
	}
	for start := r.shard.Lo; ; {
		piece, err := c.Pages(ctx, epoch, r.shard, start, r.keysOnly)
		if err != nil {
			return err
		}
		if !slices.Contains(sources, piece.Node) {
			sources = append(sources, piece.Node)
		}
		before := r.Pages() + r.Records()
		for i := range piece.Pages {
			if err := r.Add(&piece.Pages[i]); err != nil {
				return finding(err)
			}
		}
		if len(piece.Next) == 0 {
			break
		}
		if r.Pages()+r.Records() == before {
			return finding(errors.New("a piece of the pages is empty"))
		}
		start = piece.Next
		r.detach()
	}
	if err := r.Check(claim.Data); err != nil {
		return finding(err)
	}
	return nil
}

// detach copies the open page's keys, which would otherwise keep every piece of
// a page with large values in memory.
func (r *Recount) detach() {
	for i := r.detached; i < len(r.page.Records); i++ {
		r.page.Records[i].Key = bytes.Clone(r.page.Records[i].Key)
	}
	r.detached = len(r.page.Records)
}
