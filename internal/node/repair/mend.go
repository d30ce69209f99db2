package repair

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/shardroot/shardroot/internal/crypto/commitment"
	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// Mend makes a shard's newest stored version whole, with each page and value from whichever source has it.
// It is for a sealed cut that no one source can give: the replica then replays its own batches on that version,
// and checks what comes of them (R10). It stores all that it can get, even if it fails for want of the rest.
func (u *Unreplayed) Mend(s *store.Store, shard uint32, sources []Call) error {
	if err := u.mend(s, shard, sources); err != nil {
		return fmt.Errorf("mending shard %d: %w", shard, err)
	}
	return nil
}

func (u *Unreplayed) mend(s *store.Store, shard uint32, sources []Call) error {
	v, meta, err := s.Head(shard)
	if err != nil {
		return err
	}
	rebuild, err := s.Rebuild(v)
	if err != nil {
		return err
	}
	return u.complete(s, v, rebuild, s.EditEpoch(shard, wire.NoEpoch), meta, sources)
}

// MendPast is Mend for an earlier version, whose page list the store has. check is as for Run.
func (u *Unreplayed) MendPast(s *store.Store, t Target, check func(commitment.Vector) error, sources []Call) error {
	v, err := s.At(t.Shard, t.Seq)
	if err == nil {
		err = check(v.Values())
	}
	if err != nil {
		return err
	}
	rebuild, err := s.Backfill(v)
	if err != nil {
		return err
	}
	return u.complete(s, v, rebuild, t.Epoch, t.Meta, sources)
}

func (u *Unreplayed) complete(s *store.Store, v *store.Version, rebuild *store.Rebuild, epoch uint64, meta []byte, sources []Call) error {
	// The upper half of a split may find in its parent what it has lost.
	own := func(m wire.Message) (wire.Message, error) { return u.Serve(s, m.(*wire.RepairRequest)) }
	m := mender{version: v, sources: append([]Call{own}, sources...)}
	m.rebuild, m.target = rebuild, Target{Shard: v.Shard(), Seq: v.Seq(), Fits: func(*store.Version, int64) error { return nil }}
	pages, err := m.rebuild.Differing()
	if err != nil {
		return err
	}
	for i := range pages {
		m.mendPage(pages[i : i+1])
	}
	if m.failure != nil {
		return m.failure
	}
	_, err = m.rebuild.Finish(epoch, meta, nil)
	return err
}

// A mender is a run that goes from source to source.
type mender struct {
	run
	version *store.Version
	sources []Call // nil for one that has not answered, and would cost a wait for each page
	failure error
	// lacksPage says that one could not be pieced together.
	lacksPage bool
}

func (m *mender) mendPage(one []uint32) {
	var missing []page.Record
	err := m.fromAny(func() error {
		records, err := m.fetchRecords(m.version, one)
		if err == nil {
			missing, err = m.rebuild.SetPages(one, records)
		}
		return err
	})
	if err != nil {
		missing, err = m.piece(one)
	}
	m.failure = cmp.Or(err, m.failure)
	for len(missing) > 0 {
		got := 0
		err := m.fromAny(func() (err error) {
			got, err = m.fetchSomeValues(missing[:min(len(missing), maxValuesAsked)])
			return err
		})
		missing, m.failure = missing[max(got, 1):], cmp.Or(err, m.failure)
	}
}

// fromAny calls fetch with each source in turn, until it succeeds.
func (m *mender) fromAny(fetch func() error) (err error) {
	for i, source := range m.sources {
		if source == nil {
			continue
		}
		m.call = func(request wire.Message) (wire.Message, error) {
			reply, err := source(byContent(m.version, request.(*wire.RepairRequest)))
			if _, answered := errors.AsType[*wire.Failure](err); err != nil && !answered && i > 0 {
				m.sources[i] = nil
			}
			return reply, err
		}
		if err = fetch(); err == nil {
			break
		}
	}
	return err
}

// byContent turns a request for records or values of v into one that a store without v may answer.
func byContent(v *store.Version, request *wire.RepairRequest) *wire.RepairRequest {
	r := *request
	if r.Part == wire.ValuesPart {
		r.Part = wire.AnyValuesPart
	} else if r.Part == wire.RecordsPart && len(r.Pages) > 0 && int(r.Pages[0]) < v.SlotsUsed() {
		i := int(r.Pages[0])
		r.Part, r.Pages, r.Page, r.Hi = wire.AnyRecordsPart, nil, v.PageInfo(i), v.PageEnd(i)
	}
	return &r
}
