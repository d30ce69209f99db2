package proving

import (
	"crypto/sha256"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

const (
	// maxPagesBytes is the size at which a listing takes no more records.
	maxPagesBytes = 1 << 20
	// overheadBytes is what a page or a record takes in memory, beside its keys and its value.
	overheadBytes = 48
)

// Pages lists some of the shard's pages, with their records from start on, and returns the start of
// the rest if there is more. A listing has no opening, so the caller checks the shard's Values.
func (s *Shard) Pages(start []byte, keysOnly bool) (pages []httpwire.Page, next []byte, _ error) {
	r := reading{shard: s, keysOnly: keysOnly}
	var ends []int // of each page's records
	next = start
	for size := 0; size < maxPagesBytes && !r.cutShort(); {
		first, sizeBefore := len(r.records), r.size
		o, err := s.opened(next)
		if err == nil {
			r.records = append(r.records, o.Page.Within(next, nil)...)
			err = r.endPage(first, r.size+maxPagesBytes-size)
		}
		if err != nil && !s.Sized && len(pages) > 0 {
			break
		} else if err != nil {
			return nil, nil, err
		}
		pages, ends = append(pages, httpwire.Page{Slot: o.Slot, Lo: o.Page.Lo, Hi: o.Page.Hi}), append(ends, len(r.records))
		size += len(o.Page.Lo) + len(o.Page.Hi) + overheadBytes*(1+len(r.records)-first) + r.size - sizeBefore + r.unreadBytes(first)
		if next = o.Page.Hi; len(next) == 0 || !page.Below(next, s.Hi) {
			next = nil
			break
		}
	}
	if err := r.end(maxPagesBytes); err != nil {
		return nil, nil, err
	}
	listed := make([]httpwire.Record, len(r.values))
	for i, value := range r.values {
		listed[i] = httpwire.Record{Key: r.records[i].Key, Value: value}
	}
	first := 0
	for i, end := range ends {
		if pages[i].Records = listed[first:min(end, len(listed))]; end > len(listed) {
			return pages[:i+1], r.records[len(listed)].Key, nil
		}
		first = end
	}
	return pages, next, nil
}

// unreadBytes returns the likely size of the records from first on that have no value yet.
func (r *reading) unreadBytes(first int) (size int) {
	valueBytes := r.shard.MeanBytes
	if r.keysOnly {
		valueBytes = sha256.Size
	}
	for _, record := range r.records[max(first, len(r.values)):] {
		size += len(record.Key) + valueBytes
	}
	return size
}
