package proving_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"testing"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/node/proving"
)

const pageCount, pageRecords = 4, 3

var errDamaged = errors.New("damaged")

// A source has the keys {page, record}, each of which is its own value. It cannot read the value of damaged.
type source struct{ damaged []byte }

func (source) Slot(key []byte) uint32 { return uint32(append(key[:len(key):len(key)], 0)[0]) }

func (s source) Records(key []byte) (*page.Page, error) {
	slot, p := byte(s.Slot(key)), new(page.Page)
	if slot > 0 {
		p.Lo = []byte{slot}
	}
	if slot < pageCount-1 {
		p.Hi = []byte{slot + 1}
	}
	for i := range byte(pageRecords) {
		p.Records = append(p.Records, page.Record{Key: []byte{slot, i}, ValueHash: sha256.Sum256([]byte{slot, i})})
	}
	return p, nil
}

func (s source) Page(key []byte) (*page.Page, page.Tree, error) {
	p, err := s.Records(key)
	return p, p.Tree(), err
}

func (source) Open(pages []proof.Opened) error {
	for i := range pages {
		pages[i].Compressed = new(proof.Opening)
	}
	return nil
}

func (source) Expect([]page.Record) {}

func (s source) EachValue(records []page.Record, yield func([]byte) bool) error {
	for _, r := range records {
		if bytes.Equal(r.Key, s.damaged) {
			return errDamaged
		} else if !yield(r.Key) {
			break
		}
	}
	return nil
}

// A node must hear of damage, to repair it. An archive gives what it can, since another may have the rest.
func TestDamageFailsAnAnswerOfASizedShardAndOnlyEndsAnothers(t *testing.T) {
	whole := &proving.Shard{Source: source{}, Sized: true, MeanBytes: 4}
	for before := range pageCount * pageRecords {
		damaged := []byte{byte(before / pageRecords), byte(before % pageRecords)}
		for _, sized := range []bool{true, false} {
			s := &proving.Shard{Source: source{damaged}, Sized: sized, MeanBytes: 4}
			segment, rangeErr := s.Range(nil, proof.Question{Limit: 100})
			pages, next, pagesErr := s.Pages(nil, false)
			if sized || before == 0 {
				if !errors.Is(rangeErr, errDamaged) || !errors.Is(pagesErr, errDamaged) {
					t.Errorf("sized %v, damage at %v: got %v and %v, want the damage", sized, damaged, rangeErr, pagesErr)
				}
				continue
			}
			if want, err := whole.Range(nil, proof.Question{Limit: before}); err != nil || rangeErr != nil || !bytes.Equal(segment, want) {
				t.Errorf("damage at %v: got %x, %v; want %x, %v", damaged, segment, rangeErr, want, err)
			}
			listed := 0
			for _, p := range pages {
				listed += len(p.Records)
			}
			if pagesErr != nil || listed != before || len(next) == 0 || !bytes.HasPrefix(damaged, next) {
				t.Errorf("damage at %v: got %d records and then %v, %v; want %d", damaged, listed, next, pagesErr, before)
			}
		}
	}
}
