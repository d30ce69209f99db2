package volume

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file makes a volume's objects from its index, or from the rows that have just been checked.
// The same code stores a new epoch, replaces a lost object, and converts a volume of an earlier release.

// An exporter goes through epochs in a row.
type exporter struct {
	volume *Volume
	next   uint64
	// These are of the epoch before. What is missing is read when it is needed.
	table objects.Table
	lists map[uint32]*List
}

// known is what need not be read from the index for an epoch. Any of it may be missing.
type known struct {
	lists map[uint32]*List
	table objects.Table
	// rows has all that the epoch has written in some shards.
	rows map[uint32][]wire.Written
}

// staged has the rows that led to some lists of the next epoch, as far as there is memory for them. It is safe for concurrent use.
type staged struct {
	memory *allowance

	mu    sync.Mutex
	rows  map[*List][]wire.Written
	bytes int
}

func (s *staged) put(l *List, written []wire.Written) {
	const writtenBytes = 64
	bytes := new(wire.Delta{Written: written}).Bytes() + writtenBytes*len(written)
	if !s.memory.take(bytes) {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.rows == nil {
		s.rows = map[*List][]wire.Written{}
	}
	s.rows[l], s.bytes = written, s.bytes+bytes
}

func (s *staged) rowsOf(lists map[uint32]*List) map[uint32][]wire.Written {
	s.mu.Lock()
	defer s.mu.Unlock()
	byShard := make(map[uint32][]wire.Written, len(s.rows))
	for shard, l := range lists {
		if written, ok := s.rows[l]; ok {
			byShard[shard] = written
		}
	}
	return byShard
}

func (s *staged) clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.memory.give(s.bytes)
	s.rows, s.bytes = nil, 0
}

// tableAfter returns what table will for the epoch that a Commit was given, or nil unless x has that of the one before.
func (x *exporter) tableAfter(shards []wire.SealedShard, all tops, changed map[uint32]*List) objects.Table {
	t := make(objects.Table, len(shards))
	for i := range shards {
		s := &shards[i]
		if l, ok := changed[s.Shard]; ok {
			t[i] = objects.Shard{Number: s.Shard, Lo: s.Lo, Hi: s.Hi, Seq: s.Cut.Seq, Data: s.Data.Bytes(), Lacked: l == nil}
		} else if was := x.table.Over(s.Lo, s.Hi); len(was) == 1 && was[0].Number == s.Shard {
			t[i] = was[0]
			t[i].Lo, t[i].Hi = s.Lo, s.Hi
		} else {
			return nil
		}
		at, _ := all.find(s.Shard)
		t[i].SetTop(all[at].points)
	}
	return t
}

// table returns an epoch's shards as an object has them.
func (v *Volume) table(epoch uint64) (t objects.Table, _ error) {
	err := v.use(func(db *pebble.DB) error {
		var shards layout
		var all tops
		if err := cmp.Or(v.inForce(db, []byte{layoutKind}, epoch, &shards), v.inForce(db, []byte{openingsKind}, epoch, &all)); err != nil {
			return err
		}
		t = make(objects.Table, len(shards))
		return iterate(db, &pebble.IterOptions{LowerBound: []byte{stepKind}, UpperBound: []byte{stepKind + 1}}, func(it *pebble.Iterator) error {
			for i := range shards {
				s, last := &shards[i], new(step)
				bounds := v.upTo(stepPrefix(s.Shard), epoch)
				at, found := all.find(s.Shard)
				if !found || !it.SeekLT(bounds.UpperBound) || !slices.Equal(it.Key()[:len(bounds.LowerBound)], bounds.LowerBound) {
					return fmt.Errorf("shard %d has no state at epoch %d", s.Shard, epoch)
				} else if err := codec.Decode(it.Value(), last); err != nil {
					return err
				}
				t[i] = objects.Shard{Number: s.Shard, Lo: s.Lo, Hi: s.Hi, Seq: last.seq, Data: last.data, Lacked: len(last.edits) == 0}
				t[i].SetTop(all[at].points)
			}
			return nil
		})
	})
	return t, err
}

func sealedOf(s *objects.Shard) *wire.SealedShard {
	return &wire.SealedShard{ShardState: wire.ShardState{Shard: s.Number, Lo: s.Lo, Hi: s.Hi}}
}

// export adds the next epoch to b.
func (x *exporter) export(b *objects.Builder, k known) (err error) {
	v, epoch := x.volume, x.next
	if x.table == nil && epoch > v.first {
		if x.table, err = v.table(epoch - 1); err != nil {
			return err
		}
	}
	table := k.table
	if table == nil {
		if table, err = v.table(epoch); err != nil {
			return err
		}
	}
	root, err := v.SignedRoot(epoch)
	if err == nil {
		err = b.Begin(epoch, root, table)
	}
	if err != nil {
		return err
	}
	lists, err := x.exportShards(b, table, k)
	if err == nil {
		x.next, x.table, x.lists = epoch+1, table, lists
	}
	return err
}

// A shardExport is under way. Its list and err are set once its additions end.
type shardExport struct {
	shard     *objects.Shard
	additions chan func(*objects.Builder) error
	list      *List
	err       error
}

// exportShards reads several shards at once, and adds them to b in order. It returns the lists that were needed.
func (x *exporter) exportShards(b *objects.Builder, table objects.Table, k known) (_ map[uint32]*List, err error) {
	const additionsAhead, shardBytes = 2, 8 * wire.PullBytes
	cfg := &x.volume.library.cfg
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	exports := make(chan *shardExport, min(int64(cfg.Cores), cfg.StagedBytes/shardBytes))
	go func() {
		defer close(exports)
		for i := 0; i < len(table) && ctx.Err() == nil; i++ {
			if table[i].Lacked {
				continue
			}
			e := &shardExport{shard: &table[i], additions: make(chan func(*objects.Builder) error, additionsAhead)}
			exports <- e
			go func() {
				defer close(e.additions)
				e.list, e.err = x.exportShard(ctx, e.shard, k, e.additions)
			}()
		}
	}()
	lists := make(map[uint32]*List, len(table))
	for e := range exports {
		for add := range e.additions {
			if err == nil {
				if err = add(b); err != nil {
					stop()
				}
			}
		}
		if lists[e.shard.Number], err = e.list, cmp.Or(err, e.err); err != nil {
			stop()
		}
	}
	return lists, err
}

// exportShard returns the shard's list, if that was needed.
func (x *exporter) exportShard(ctx context.Context, s *objects.Shard, k known, additions chan<- func(*objects.Builder) error) (_ *List, err error) {
	v, before, list := x.volume, x.table.Over(s.Lo, s.Hi), k.lists[s.Number]
	// The rows of a range that was lacked or not kept are unchecked, so no change can be told from them.
	whole := before == nil || before.Lacking() > 0
	var older *List
	if was := before.Find(s.Number); was != nil && !whole {
		if older = x.lists[s.Number]; was.Data == s.Data && slices.Equal(was.Lo, s.Lo) && slices.Equal(was.Hi, s.Hi) {
			return older, nil
		} else if older == nil {
			if older, err = v.List(x.next-1, sealedOf(was)); err != nil {
				return nil, err
			}
		}
	}
	if list == nil {
		if list, err = v.listAfter(older, x.next, sealedOf(s)); err != nil {
			return nil, err
		}
	}
	pages := &wire.PageEdits{Whole: older == nil}
	for i := 0; pages.Whole && i < list.SlotsUsed(); i++ {
		pages.Pages = append(pages.Pages, list.PageInfo(i))
	}
	if !pages.Whole {
		pages.Pages = list.EditsSince(older)
	}
	additions <- func(b *objects.Builder) error { return b.AddChange(s.Number, whole, pages) }
	addRows := func(written []wire.Written) {
		additions <- func(b *objects.Builder) error { return b.AddRows(written) }
	}
	if written, ok := k.rows[s.Number]; ok && !whole {
		addRows(written)
		return list, nil
	}
	request := &wire.RecordsRequest{Pull: wire.Pull{Cut: wire.Mark{Epoch: x.next}}, Ranges: list.Ranges(list.Unlike(older))}
	if !whole {
		request.Base = &wire.Mark{Epoch: x.next - 1}
	}
	for ctx.Err() == nil {
		reply, err := v.Records(request)
		if err != nil {
			return nil, err
		} else if addRows(reply.Written); len(reply.Next) == 0 {
			return list, nil
		}
		request.Ranges = request.Ranges[slices.IndexFunc(request.Ranges, func(r wire.KeyRange) bool { return r.Has(reply.Next) }):]
		request.Ranges[0].Lo = reply.Next
	}
	return nil, ctx.Err()
}

// listAfter is List, but quicker if older, which may be nil, is the shard's list of the epoch before.
func (v *Volume) listAfter(older *List, epoch uint64, shard *wire.SealedShard) (l *List, err error) {
	var s step
	if err := v.use(func(db *pebble.DB) error { return v.inForce(db, stepPrefix(shard.Shard), epoch, &s) }); err != nil {
		return nil, err
	} else if older == nil || s.whole {
		return v.List(epoch, shard)
	}
	var all edits
	err = codec.Decode(s.edits, &all)
	pages := make([]wire.PageInfo, len(all))
	for i, e := range all {
		if pages[i] = (wire.PageInfo{Slot: e.slot, Lo: e.lo}); err == nil {
			err = pages[i].Digest.SetBytesCanonical(e.digest[:])
		}
		if at, had := older.indexOf(e.slot); had && !e.moves {
			pages[i].Lo = older.pages[at].lo
		}
	}
	if err == nil {
		l, err = older.With(v.library.cfg.Params.Shape, shard, pages)
	}
	if err != nil {
		return nil, v.Condemn(err)
	}
	return l, nil
}

// Run returns v's objects.
func (v *Volume) Run() *objects.Run { return v.run }

// Unexported returns the epochs of which v's index has more than its objects, as far as those have been listed.
func (v *Volume) Unexported() wire.EpochSet {
	all, complete := v.Epochs(), v.Complete() // An epoch is exported before it is among these.
	x := v.run.Extent()
	return wire.SetOf(slices.Concat(x.Stored.Lacks(all), complete.Without(x.Complete))...)
}

// Export stores one segment's worth of the Unexported epochs. Calls must not overlap.
// It may be interrupted anywhere, since what is left to do is always told from the objects' names.
func (v *Volume) Export(ctx context.Context) error {
	missing := v.Unexported()
	if len(missing) == 0 {
		v.backlog = nil
		return nil
	}
	room := func() error {
		if err := v.library.RoomToCatchUp(); err != nil {
			return fmt.Errorf("%w, so epochs %d to %d are only in their index", err, missing[0].First, missing[0].End-1)
		}
		return nil
	}
	if err := room(); err != nil {
		return err
	}
	x, b := v.backlog, v.run.BuildAtHome(ctx, room)
	defer func() { _ = b.Abandon() }() // Flush has returned any failure that matters.
	if v.backlog = nil; x == nil || x.next != missing[0].First || x.table.Lacking() > 0 {
		// Pebble may have forgotten a table without an error, and its epochs must not pass for idle ones.
		if err := v.checkEpochs(); err != nil {
			return err
		}
		x = &exporter{volume: v, next: missing[0].First}
	}
	for x.next < missing[0].End && !b.Full() {
		if err := cmp.Or(ctx.Err(), x.export(b, known{})); err != nil {
			return err
		}
	}
	if err := b.Flush(); err != nil {
		return err
	}
	if x.next < missing[0].End {
		v.backlog = x
	}
	return nil
}
