package rows

import (
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
)

// valueScratch is the room that EachValue works in.
type valueScratch struct {
	// order has a number for each value that did not come with its block: the low bits of its
	// segment and its offset, and then its item. Sorted, they put neighbours side by side.
	order      []uint64
	tickets    []disk.Ticket
	valueReads disk.ReadGroup
	// valueFailure is the first Failure of those.
	valueFailure error
	compacting   bool
}

const orderItemBits, orderOffsetBits = 20, 28

const noTicket = -1

// scatteredBytes bounds the values that are read at once, except by a compaction, whose values lie
// side by side. Others may take ten times their size with the gaps between them.
const scatteredBytes = 256 << 10

// AtHand returns an item's value if that came with its block, and otherwise nil.
func (r *Reader) AtHand(item *Item) []byte {
	length := int64(item.valueBytes)
	if length == 0 {
		return []byte{}
	}
	if item.block < 0 || item.offset+length > int64(len(r.blocks[item.block].data)) {
		return nil
	}
	return r.blocks[item.block].data[item.offset:][:length:length]
}

// EachValue lends yield the items' values in turn, until it returns false. It passes
// nil for one that the disk does not give, and checks none against its hash.
func (r *Reader) EachValue(items []Item, yield func(i int, value []byte) bool) error {
	reads := &r.valueReads
	defer reads.Reset()
	for start := 0; start < len(items); {
		reads.Reset()
		end := start + r.askValues(reads, items[start:])
		if err := reads.Run(); err != nil {
			return err
		}
		r.valueFailure = cmp.Or(r.valueFailure, reads.Failure())
		for i := start; i < end; i++ {
			value := r.AtHand(&items[i])
			if t := r.tickets[i-start]; t != noTicket {
				if value = reads.Bytes(t); value == nil && items[i].block >= 0 {
					// A marginal sector may give it to the repair, which would then leave it there.
					r.db.suspect(r.blocks[items[i].block].table)
				}
			}
			if !yield(i, value) {
				return nil
			}
		}
		start = end
	}
	return nil
}

// askValues adds to reads the values that the first items lack, in the order that they
// lie on disk, and returns how many items that covers.
func (r *Reader) askValues(reads *disk.ReadGroup, items []Item) int {
	// Gaps and alignment make a small value take more memory than its length.
	const overheadBytes = 256
	limitBytes := min(r.db.tableBytes, scatteredBytes)
	if r.compacting {
		limitBytes = r.db.tableBytes
	}
	r.order, r.tickets = r.order[:0], r.tickets[:0]
	items = items[:min(len(items), 1<<orderItemBits)]
	for sizeBytes := int64(0); len(r.tickets) < len(items) && sizeBytes < limitBytes; r.tickets = append(r.tickets, noTicket) {
		i := len(r.tickets)
		if item := &items[i]; r.AtHand(item) == nil {
			var place uint64
			if item.block < 0 {
				at := positionOf(item.Row)
				place = uint64(at.Segment())<<orderOffsetBits | uint64(at.Offset())%(1<<orderOffsetBits)
			}
			r.order, sizeBytes = append(r.order, place<<orderItemBits|uint64(i)), sizeBytes+int64(item.valueBytes+overheadBytes)
		}
	}
	slices.Sort(r.order)
	var segment seglog.Segment
	for _, number := range r.order {
		i := number % (1 << orderItemBits)
		item := &items[i]
		if item.block >= 0 {
			wanted := &r.blocks[item.block]
			r.tickets[i] = reads.Add(wanted.table.file, wanted.table.blocks[wanted.index].at+item.offset, int(item.valueBytes))
			continue
		}
		at := positionOf(item.Row)
		if at.Segment() != segment.Number {
			segment = seglog.Segment{Number: at.Segment(), File: r.db.log.File(at)}
		}
		if segment.File != nil {
			r.tickets[i] = reads.Add(segment.File, at.Offset(), int(item.valueBytes))
		}
	}
	return len(r.tickets)
}
