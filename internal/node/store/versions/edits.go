package versions

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/node/store/rows"
	"github.com/shardroot/shardroot/internal/node/store/seglog"
	"github.com/shardroot/shardroot/internal/node/store/state"
)

// A Link says how an edit came after the one before it.
type Link uint8

// The Links.
const (
	Origin  Link = iota // it is the shard's first: empty, or split off
	Applied             // by batches applied to the edit before
	Rebuilt             // by a repair, which skips the batches between
	dropped             // it is no edit, but the end of the shard's incarnation here
	// exposed is what release b9282241 stored for some edits that are Rebuilt.
	exposed
)

// A storedEdit is a record of the log of edits.
type storedEdit struct {
	set         rows.SetID
	seq, epoch  uint64
	link        Link
	previousSeq uint64
	lo, hi      []byte
	state.Totals
	meta, note []byte
	// pages has all the pages if whole, and otherwise what changed since the edit previousSeq.
	whole bool
	pages []byte
}

// Walk implements codec.Walker.
func (r *storedEdit) Walk(c *codec.C) {
	codec.Uint(c, &r.set)
	codec.Uint(c, &r.seq)
	codec.Uint(c, &r.epoch)
	if codec.Uint(c, &r.link); r.link == exposed {
		r.link = Rebuilt
	}
	codec.Uint(c, &r.previousSeq)
	c.Bytes(&r.lo)
	c.Bytes(&r.hi)
	codec.Int(c, &r.Records)
	codec.Int(c, &r.Bytes)
	c.Bytes(&r.meta)
	c.Bytes(&r.note)
	c.Bool(&r.whole)
	c.Bytes(&r.pages)
}

func (r *storedEdit) ref(at seglog.Position, length int) editRef {
	return editRef{seq: r.seq, epoch: r.epoch, at: at, length: uint32(length), link: r.link, whole: r.whole}
}

// readEdits reads the edits that choose returns of a shard's history, and lends them to use.
func (s *Disk) readEdits(shard uint32, choose func(*history) []editRef, use func(edits []editRef, stored []*storedEdit) error) error {
	defer s.dir.Leave(s.dir.Visit())
	var edits []editRef
	s.viewHistory(shard, func(h *history) { edits = slices.Clone(choose(h)) })
	reads := disk.NewReadGroup()
	defer reads.Release()
	bodies, err := s.edits.Bodies(reads, len(edits), func(i int) (seglog.Position, int) { return edits[i].at, int(edits[i].length) })
	if err != nil {
		return err
	}
	if err := reads.Failure(); err != nil {
		return fmt.Errorf("%w: %w", state.ErrBadEdit, err)
	}
	stored := make([]*storedEdit, len(edits))
	for i, body := range bodies {
		if r := new(storedEdit); body != nil && codec.Decode(body, r) == nil {
			stored[i] = r
		}
	}
	return use(edits, stored)
}

// readVersion returns a committed version and its edit without the pages. It reads no records.
func (s *Disk) readVersion(shard uint32, seq uint64) (v *Version, last storedEdit, err error) {
	err = s.readEdits(shard, func(h *history) []editRef {
		end, ok := h.search(seq)
		if !ok || h.edits[end].pruned {
			return nil
		}
		first := end
		for !h.edits[end].whole && !h.edits[first].startsChain() {
			first--
		}
		return h.edits[first : end+1]
	}, func(edits []editRef, stored []*storedEdit) (err error) {
		if len(edits) == 0 {
			return state.ErrNotKept
		}
		var chain []storedEdit
		for i, r := range slices.Backward(stored) {
			if n := len(chain) - 1; n >= 0 && (chain[n].whole || chain[n].previousSeq < edits[i].seq) {
				continue
			} else if r == nil {
				return state.ErrBadEdit
			}
			chain = append(chain, *r)
		}
		slices.Reverse(chain)
		last = chain[len(chain)-1]
		last.lo, last.hi, last.pages, last.meta, last.note = nil, nil, nil, slices.Clone(last.meta), slices.Clone(last.note)
		v, err = s.replay(shard, seq, chain)
		return err
	})
	if err != nil {
		return nil, storedEdit{}, fmt.Errorf("store: shard %d at batch %d: %w", shard, seq, err)
	}
	return v, last, nil
}

// At returns the version that a Commit or a repair brought the shard to, or
// ErrNotKept. Its pages are checked as they are read.
func (s *Disk) At(shard uint32, seq uint64) (*Version, error) {
	v, err := s.at(shard, seq)
	if err != nil {
		return s.atAside(err, shard, seq)
	}
	return v, nil
}

// at is At without the folders that are set aside.
func (s *Disk) at(shard uint32, seq uint64) (*Version, error) {
	if v := s.inMemory(shard, seq); v != nil {
		return v, nil
	}
	if chain := s.keptChain(shard, seq); chain != nil {
		return s.replay(shard, seq, chain)
	}
	v, _, err := s.readVersion(shard, seq)
	return v, err
}

// Head returns a shard's last committed version and the Meta of that edit. It reads no records.
func (s *Disk) Head(shard uint32) (v *Version, meta []byte, err error) {
	head, ok := s.head(shard)
	if !ok {
		return nil, nil, fmt.Errorf("store: shard %d: %w", shard, state.ErrNotFound)
	}
	v, edit, err := s.readVersion(shard, head.seq)
	if err != nil {
		return nil, nil, err
	}
	lo, hi := v.Range()
	if err := state.CheckList(s.params.Slots(), lo, hi, v.PageList()); err != nil {
		return nil, nil, v.Errorf("%w: %w", state.ErrDamaged, err)
	}
	s.withHistory(shard, func(h *history) {
		if h.edits[len(h.edits)-1].seq == v.Seq() {
			h.newest = cmp.Or(h.newest, v)
		}
	})
	return v, edit.meta, nil
}

// Load is Head, but also recomputes every page's digest from the stored keys and
// value hashes. It trusts no stored leaf (R10). Once a value has been found bad,
// it checks all those too, and mends the ones that it can.
func (s *Disk) Load(shard uint32) (v *Version, meta []byte, err error) {
	if v, meta, err = s.Head(shard); err == nil {
		var found state.Totals
		if found, err = s.verify(v); found != v.Totals() {
			v = v.WithTotals(found)
		}
		s.withHistory(shard, func(h *history) { h.mayLack = h.mayLack && err != nil })
	}
	badValue := false
	if s.viewHistory(shard, func(h *history) { badValue = h.badValue }); badValue && err == nil {
		err = s.mendValues(v)
		s.withHistory(shard, func(h *history) { h.badValue = err != nil })
	}
	if err != nil {
		return nil, nil, err
	}
	return v, meta, nil
}

// Notes returns, oldest first, the notes of the shard's edits in sinceEpoch and
// later. Edits may have been skipped by a repair, pruned or lost: no note is
// missing from the epoch completeFrom on, which is at least sinceEpoch.
func (s *Disk) Notes(shard uint32, sinceEpoch uint64) (notes [][]byte, completeFrom uint64, err error) {
	completeFrom = sinceEpoch
	err = s.readEdits(shard, func(h *history) []editRef {
		first, _ := slices.BinarySearchFunc(h.edits, sinceEpoch, func(st editRef, epoch uint64) int { return cmp.Compare(st.epoch, epoch) })
		return h.edits[first:]
	}, func(edits []editRef, stored []*storedEdit) error {
		for i, st := range edits {
			if stored[i] == nil || st.link != Origin && !st.adjacent {
				completeFrom = max(completeFrom, st.epoch+1)
			}
			if stored[i] != nil && len(stored[i].note) > 0 {
				notes = append(notes, slices.Clone(stored[i].note))
			}
		}
		return nil
	})
	if err != nil {
		return nil, 0, fmt.Errorf("store: shard %d: %w", shard, err)
	}
	return notes, completeFrom, nil
}

// atAside repeats an At that has failed in the folders that are set aside.
func (s *Disk) atAside(failure error, shard uint32, seq uint64) (v *Version, err error) {
	err = s.orAside(failure, shard, seq, func(old *Disk) (err error) {
		v, err = old.at(shard, seq)
		return err
	})
	return v, err
}

// replay returns the version after a chain of edits, the first of which has a whole list.
func (s *Disk) replay(shard uint32, seq uint64, chain []storedEdit) (*Version, error) {
	var likely *state.Directory
	s.viewHistory(shard, func(h *history) {
		if h.newest != nil {
			likely = h.newest.Dir()
		}
	})
	dir, values, err := state.Replay(s.params.Slots(), len(chain), func(i int) []byte { return chain[i].pages }, likely)
	if err != nil {
		return nil, err
	}
	return state.New(state.SavedLayer(shard, seq), dir, values, chain[len(chain)-1].Totals), nil
}

// Remembers reports whether At will probably need no disk.
func (s *Disk) Remembers(shard uint32, seq uint64) (kept bool) {
	s.viewHistory(shard, func(h *history) { kept = len(h.kept) > 0 && h.kept[0].seq <= seq && h.hasEdit(seq) })
	return kept || s.inMemory(shard, seq) != nil
}
