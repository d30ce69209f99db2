package repair

import (
	"bytes"
	"errors"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store"
)

// replyBytes is the size at which a reply takes nothing more.
const replyBytes = 1 << 20

// itemBytes is about what a page or a record takes beside its key.
const itemBytes = 36

func recordBytes(r page.Record) int { return len(r.Key) + itemBytes }

// Serve answers a peer's request from any version that s keeps. It returns a
// *wire.Failure if the request is at fault or the version is not here, and
// store.ErrDamaged if this replica needs a repair itself. Damage to a later thing than the first only ends the reply.
func Serve(s *store.Store, request *wire.RepairRequest) (wire.Message, error) {
	return new(Unreplayed).Serve(s, request)
}

// Serve is the function Serve, with the batches of u as one more place for clues and values.
func (u *Unreplayed) Serve(s *store.Store, request *wire.RepairRequest) (wire.Message, error) {
	reply, err := serve(s, u, request)
	if errors.Is(err, store.ErrNotYet) {
		err = &wire.Failure{Code: wire.Busy, Detail: err.Error()}
	} else if errors.Is(err, store.ErrNotKept) {
		err = &wire.Failure{Code: wire.NotHeld, Detail: err.Error()}
	}
	if err != nil {
		return nil, err
	}
	return reply, nil
}

// TooEarly reports whether a Run failed because the peer has yet to store the target.
func TooEarly(err error) bool {
	failure, ok := errors.AsType[*wire.Failure](err)
	return ok && failure.Code == wire.Busy
}

func serve(s *store.Store, u *Unreplayed, request *wire.RepairRequest) (wire.Message, error) {
	switch request.Part {
	case wire.AnyRecordsPart:
		return serveRecords(1, int(request.Skip), func(int) ([]page.Record, error) {
			return s.FindPage(request.Shard, request.Seq, request.Page, request.Hi)
		})
	case wire.AnyValuesPart:
		return serveAnyValues(s, u, request.Seq, request.Records)
	case wire.CluesPart:
		return serveClues(s, u, request)
	}
	v, err := s.Retain(request.Shard, request.Seq)
	if err != nil {
		return nil, err
	}
	switch request.Part {
	case wire.PagesPart:
		return servePages(v, int(request.Skip)), nil
	case wire.RecordsPart:
		return serveRecords(len(request.Pages), int(request.Skip), func(k int) ([]page.Record, error) {
			return recordsOf(s, v, int(request.Pages[k]))
		})
	case wire.ValuesPart:
		return serveValues(s, v, request.Records)
	case wire.WholePart:
		return serveWhole(s, v, request.Skip)
	case wire.ContentsPart:
		return Contents(s, v)
	case wire.ChangesPart:
		return serveChanges(s, v, request.Since, int(request.Skip))
	}
	return nil, invalid("no such part of a shard")
}

func invalid(detail string) error { return &wire.Failure{Code: wire.Invalid, Detail: detail} }

func servePages(v *store.Version, skip int) wire.Message {
	reply, size := new(wire.RepairPages), 0
	for i := skip; i < v.SlotsUsed(); i++ {
		if reply.More = size >= replyBytes; reply.More {
			break
		}
		p := v.PageInfo(i)
		reply.Pages, size = append(reply.Pages, p), size+len(p.Lo)+itemBytes
	}
	return reply
}

func recordsOf(s *store.Store, v *store.Version, i int) ([]page.Record, error) {
	if i >= v.SlotsUsed() {
		return nil, invalid("no such page")
	}
	p, err := s.PageAt(v, i)
	if err != nil {
		return nil, err
	}
	return p.Records, nil
}

func serveRecords(pages, skip int, read func(k int) ([]page.Record, error)) (wire.Message, error) {
	reply, size := new(wire.RepairRecords), 0
	for k := range min(pages, maxPagesAsked) {
		all, err := read(k)
		if errors.Is(err, store.ErrDamaged) && k > 0 {
			break
		} else if err != nil {
			return nil, err
		}
		if skip > len(all) {
			return nil, invalid("no such record")
		}
		records, n := all[skip:], 0
		for ; n < len(records) && size < replyBytes; n++ {
			size += recordBytes(records[n])
		}
		reply.Pages, reply.More, skip = append(reply.Pages, records[:n]), n < len(records), 0
		if size >= replyBytes {
			break
		}
	}
	return reply, nil
}

func serveValues(s *store.Store, v *store.Version, records []page.Record) (wire.Message, error) {
	records = records[:min(len(records), maxValuesAsked)]
	reply, size := new(wire.RepairValues), 0
	err := s.EachValue(v, records, func(value []byte) bool {
		reply.Values, size = append(reply.Values, bytes.Clone(value)), size+len(value)
		return size < replyBytes
	})
	switch n := len(reply.Values); {
	case !errors.Is(err, store.ErrDamaged):
	// A peer must not be able to make this replica think itself damaged.
	case n < len(records) && lacks(s, v, records[n]):
		return nil, invalid("no such record")
	case n > 0:
		return reply, nil
	}
	return reply, err
}

func serveAnyValues(s *store.Store, u *Unreplayed, seq uint64, records []page.Record) (wire.Message, error) {
	const mostValues = 64 // Each takes reads of its own.
	reply, size := new(wire.RepairValues), 0
	for k := 0; k < min(len(records), mostValues) && size < replyBytes; k++ {
		value, err := s.FindValue(seq, records[k])
		if err != nil {
			if logged, ok := u.value(records[k]); ok {
				value, err = logged, nil
			}
		}
		if err != nil && k > 0 {
			break
		} else if err != nil {
			return nil, err
		}
		reply.Values, size = append(reply.Values, value), size+len(value)
	}
	return reply, nil
}

// lacks reports whether v certainly has no such record.
func lacks(s *store.Store, v *store.Version, r page.Record) bool {
	_, p, err := s.Page(v, r.Key)
	if err != nil {
		return !errors.Is(err, store.ErrDamaged)
	}
	cell := p.Cell(p.Find(r.Key))
	return len(r.Key) == 0 || !bytes.Equal(cell.Key, r.Key) || cell.ValueHash != r.ValueHash
}
