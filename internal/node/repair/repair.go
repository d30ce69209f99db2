// Package repair brings a replica that is behind, empty or damaged to a sealed
// cut, from any peer that has it (R11).
//
// The peer is not trusted. Its page list is checked against the sealed
// commitment, its records against that list, and its values against those
// records, each before anything is written. Only the pages that differ from
// what the disk really holds are fetched, and only their differing values. A
// replica that is only behind first asks for what has changed, and one that has
// nothing for whole pages.
package repair

import (
	"errors"
	"fmt"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

const (
	// maxPagesAsked and maxValuesAsked bound one request.
	maxPagesAsked  = 4096
	maxValuesAsked = 4096
	// maxListPages is more pages than any shard has slots for.
	maxListPages = 1 << 20
	// maxPageBytes bounds the keys and hashes that a peer may claim for one page
	// before its digest can be checked.
	maxPageBytes = 1 << 30
)

var errBadReply = errors.New("the peer's reply does not answer the request")

// A Target is a sealed cut of a shard.
type Target struct {
	Shard  uint32
	Lo, Hi []byte
	Seq    uint64
	Epoch  uint64 // an epoch in which it is the shard's cut, best the first
	Meta   []byte // to store with it, as in store.VersionEdit
	// Past says that the shard is at a later cut, and stays there. Such a target has no Note and no Supply.
	Past bool
	// Sound says that the stored shard is not suspected of damage. Only the pages that have changed may then be read.
	Sound bool
	// Note, unless nil, is asked for the version edit's note once the pages have come.
	Note func() []byte
	// Supply, unless nil, is asked for whole pages first. That is quicker for a
	// replica that has nothing of the shard.
	Supply *Supply
	// Beside is how many other repairs the node makes meanwhile.
	Beside int
	// Patient, unless nil, says whether the peers may now send whole pages when they have time for it.
	Patient func() bool
	// InTurn, unless nil, runs the checking and storing of some whole pages. It may wait first.
	InTurn func(piece func())
	// Fits, unless nil, may end the repair with an error. It is given the checked version before any
	// record is fetched, and again with the size of a large page for as long as more of that comes.
	Fits func(v *store.Version, pageBytes int64) error
}

// A Call sends one request to the peer and waits for the reply. It may pause, to
// throttle the repair.
type Call = func(wire.Message) (wire.Message, error)

// Run commits the target as the shard's next version edit, or as a past one, and returns it, durably.
// check must accept only the slot values that give
// the sealed commitment. After an error the shard is where it was, and another
// Run, toward any later cut and with any peer, reuses what this one fetched.
func Run(s *store.Store, t Target, check func(commitment.Vector) error, call Call) (*store.Version, error) {
	if t.InTurn == nil {
		t.InTurn = func(piece func()) { piece() }
	}
	if t.Fits == nil {
		t.Fits = func(*store.Version, int64) error { return nil }
	}
	r := run{target: t, call: call}
	v, err := r.repair(s, check)
	if err != nil {
		return nil, fmt.Errorf("repairing shard %d to batch %d: %w", t.Shard, t.Seq, err)
	}
	return v, nil
}

type run struct {
	target  Target
	call    Call
	rebuild *store.Rebuild
	replies pageReader
}

func ask[Reply wire.Message](r *run, request wire.RepairRequest) (Reply, error) {
	request.Shard, request.Seq = r.target.Shard, r.target.Seq
	return wire.As[Reply](r.call(&request))
}

func (r *run) repair(s *store.Store, check func(commitment.Vector) error) (*store.Version, error) {
	t := r.target
	list, err := r.fetchList()
	if err != nil {
		return nil, err
	}
	v, err := s.Describe(t.Shard, t.Seq, t.Lo, t.Hi, list)
	if err != nil {
		return nil, err
	}
	if err := check(v.Values()); err != nil {
		return nil, err
	}
	if err := t.Fits(v, 0); err != nil {
		return nil, err
	}
	begin := s.Rebuild
	if t.Past {
		begin = s.Backfill
	}
	if r.rebuild, err = begin(v); err != nil {
		return nil, err
	}
	var pages []uint32
	if since, behind := r.rebuild.Behind(); behind {
		pages, err = r.catchUp(since, len(list))
	} else {
		pages, err = r.rebuild.Differing()
	}
	if err != nil {
		return nil, err
	}
	if t.Supply != nil {
		pages = r.copyWhole(t.Supply, pages)
		if err := r.rebuild.EndPages(); err != nil {
			return nil, err
		}
	}
	for len(pages) > 0 {
		records, err := r.fetchRecords(v, pages[:min(len(pages), maxPagesAsked)])
		if err != nil {
			return nil, err
		}
		missing, err := r.rebuild.SetPages(pages[:len(records)], records)
		if err != nil {
			return nil, err
		}
		if err := r.fetchValues(missing); err != nil {
			return nil, err
		}
		pages = pages[len(records):]
	}
	// A crash before this leaves the shard where it was, with some rows to spare.
	var note []byte
	if t.Note != nil {
		note = t.Note()
	}
	return r.rebuild.Finish(t.Epoch, t.Meta, note)
}

func (r *run) fetchList() (list []wire.PageInfo, err error) {
	for {
		reply, err := ask[*wire.RepairPages](r, wire.RepairRequest{Part: wire.PagesPart, Skip: uint32(len(list))})
		if err != nil {
			return nil, err
		}
		if list = append(list, reply.Pages...); len(reply.Pages) == 0 || len(list) > maxListPages {
			return nil, errBadReply
		}
		if !reply.More {
			return list, nil
		}
	}
}

// fetchRecords returns all the records of the first few of pages.
func (r *run) fetchRecords(v *store.Version, pages []uint32) ([][]page.Record, error) {
	var begun []page.Record // of pages[0], if it takes several replies
	for begunBytes := 0; begunBytes < maxPageBytes; {
		reply, err := ask[*wire.RepairRecords](r, wire.RepairRequest{Part: wire.RecordsPart, Pages: pages, Skip: uint32(len(begun))})
		if err != nil {
			return nil, err
		}
		got := len(reply.Pages)
		if got == 0 || got > len(pages) || reply.More && len(reply.Pages[got-1]) == 0 {
			return nil, errBadReply
		}
		begun = append(begun, reply.Pages[0]...)
		if reply.More {
			got--
		}
		if got > 0 {
			return append([][]page.Record{begun}, reply.Pages[1:got]...), nil
		}
		for _, record := range reply.Pages[0] {
			begunBytes += recordBytes(record)
		}
		if err := r.target.Fits(v, int64(begunBytes)); err != nil {
			return nil, err
		}
	}
	return nil, errBadReply
}

func (r *run) fetchValues(records []page.Record) error {
	for asking := maxValuesAsked; len(records) > 0; {
		got, err := r.fetchSomeValues(records[:min(len(records), asking)])
		if err != nil {
			return err
		}
		// Asking for far more than a reply holds would send each key many times.
		records, asking = records[got:], min(2*got, maxValuesAsked)
	}
	return nil
}

// fetchSomeValues stores the values of the first few records, and returns how many.
func (r *run) fetchSomeValues(records []page.Record) (int, error) {
	reply, err := ask[*wire.RepairValues](r, wire.RepairRequest{Part: wire.ValuesPart, Records: records})
	if err != nil {
		return 0, err
	}
	got := len(reply.Values)
	if got == 0 || got > len(records) {
		return 0, errBadReply
	}
	if err := r.rebuild.PutValues(records[:got], reply.Values); err != nil {
		return 0, err
	}
	return got, nil
}
