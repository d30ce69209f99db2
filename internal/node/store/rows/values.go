package rows

import (
	"cmp"
	"slices"

	"github.com/shardroot/shardroot/internal/node/store/disk"
)

// valueScratch is the room that EachValue works in.
type valueScratch struct {
	order   []valueRead
	tickets []disk.Ticket
}

// A valueRead is a value that did not come with its block.
type valueRead struct {
	place uint64 // orders the reads of one file
	item  int32
}

const noTicket = -1

// AtHand returns an item's value if that came with its block, and otherwise nil.
func (r *Reader) AtHand(item *Item) []byte {
	length := int64(item.Row.ValueBytes())
	if length == 0 {
		return []byte{}
	}
	if item.block < 0 || item.offset+length > int64(len(r.blocks[item.block].data)) {
		return nil
	}
	return r.blocks[item.block].data[item.offset:][:length:length]
}

// EachValue lends yield the items' values in turn, until it returns false. It passes
// nil for one that the disk has lost, and checks none against its hash.
func (r *Reader) EachValue(items []Item, yield func(i int, value []byte) bool) error {
	batch := disk.NewBatch()
	defer batch.Release()
	for start := 0; start < len(items); {
		batch.Reset()
		end := start + r.askValues(batch, items[start:])
		if err := batch.Run(); err != nil {
			return err
		}
		for i := start; i < end; i++ {
			value := r.AtHand(&items[i])
			if t := r.tickets[i-start]; t != noTicket {
				value = batch.Bytes(t)
			}
			if !yield(i, value) {
				return nil
			}
		}
		start = end
	}
	return nil
}

// askValues adds to batch the values that the first items lack, in the order that they
// lie on disk, and returns how many items that covers.
func (r *Reader) askValues(batch *disk.Batch, items []Item) int {
	// Gaps and alignment make a small value take more memory than its length.
	const overheadBytes = 256
	r.order, r.tickets = r.order[:0], r.tickets[:0]
	for sizeBytes := int64(0); len(r.tickets) < len(items) && sizeBytes < r.db.tableBytes; r.tickets = append(r.tickets, noTicket) {
		i := len(r.tickets)
		if item := &items[i]; r.AtHand(item) == nil {
			read := valueRead{item: int32(i)}
			if item.block < 0 {
				read.place = uint64(positionOf(item.Row))
			}
			r.order, sizeBytes = append(r.order, read), sizeBytes+int64(item.Row.ValueBytes()+overheadBytes)
		}
	}
	slices.SortFunc(r.order, func(a, b valueRead) int {
		if a.place != b.place {
			return cmp.Compare(a.place, b.place)
		}
		return int(a.item - b.item)
	})
	var segment *disk.File
	for k, read := range r.order {
		item := &items[read.item]
		if item.block >= 0 {
			wanted := &r.blocks[item.block]
			r.tickets[read.item] = batch.Add(wanted.table.file, wanted.table.blocks[wanted.index].at+item.offset, item.Row.ValueBytes())
			continue
		}
		at := positionOf(item.Row)
		if k == 0 || read.place>>32 != r.order[k-1].place>>32 {
			segment = r.db.log.File(at)
		}
		if segment != nil {
			r.tickets[read.item] = batch.Add(segment, at.Offset(), item.Row.ValueBytes())
		}
	}
	return len(r.tickets)
}
