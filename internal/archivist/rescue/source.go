package rescue

import (
	"bytes"
	"crypto/sha256"
	"errors"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/repair"
)

// This file answers a repair's requests with those that archives put to each other. The repair checks every answer.

var errBadReply = errors.New("the archive's reply does not answer the request")

// A source is one archive at one epoch, for one run of a repair.
type source struct {
	state *wire.ShardState
	epoch uint64
	call  repair.Call

	pages []wire.PageInfo
	// values has those of the last reply. An archive sends them with their keys, and a repair asks for them afterwards.
	values map[string][]byte
	// resumeAt is where the last reply ended within a page.
	resumeAt []byte
}

func (s *source) pull() wire.Pull {
	return wire.Pull{Shard: s.state.Shard, Cut: wire.Mark{Seq: s.state.Cut.Seq, Epoch: s.epoch}}
}

func (s *source) answer(m wire.Message) (wire.Message, error) {
	switch r := m.(*wire.RepairRequest); r.Part {
	case wire.PagesPart:
		reply, err := wire.As[*wire.PageEdits](s.call(&wire.PagesRequest{Pull: s.pull(), Skip: r.Skip}))
		if err != nil {
			return nil, err
		}
		s.pages = append(s.pages[:r.Skip], reply.Pages...)
		return &wire.RepairPages{Pages: reply.Pages, More: reply.More}, nil
	case wire.RecordsPart:
		return s.answerRecords(r.Pages[:min(len(r.Pages), wire.MaxPulledRanges)], r.Skip > 0)
	case wire.ValuesPart:
		return s.answerValues(r.Records)
	case wire.ChangesPart:
		// An archive does not count batches. A replica that is behind then asks for the pages that differ.
		return repair.NoChanges(), nil
	}
	return nil, wire.Failf(wire.Invalid, "an archive has no such part of a shard")
}

func (s *source) fetch(ranges []wire.KeyRange) (*wire.Records, error) {
	reply, err := wire.As[*wire.Records](s.call(&wire.RecordsRequest{Pull: s.pull(), Ranges: ranges}))
	if err != nil {
		return nil, err
	}
	s.values = make(map[string][]byte, len(reply.Written))
	for _, w := range reply.Written {
		s.values[string(w.Key)] = w.Value
	}
	return reply, nil
}

func (s *source) answerRecords(indexes []uint32, resumes bool) (wire.Message, error) {
	ranges := make([]wire.KeyRange, len(indexes))
	for n, i := range indexes {
		if ranges[n] = (wire.KeyRange{Lo: s.pages[i].Lo, Hi: s.state.Hi}); int(i)+1 < len(s.pages) {
			ranges[n].Hi = s.pages[i+1].Lo
		}
	}
	if resumes {
		ranges[0].Lo = s.resumeAt
	}
	got, err := s.fetch(ranges)
	if err != nil {
		return nil, err
	}
	reply, left := new(wire.RepairRecords), got.Written
	for _, keys := range ranges {
		var records []page.Record
		for ; len(left) > 0 && keys.Has(left[0].Key); left = left[1:] {
			records = append(records, page.Record{Key: left[0].Key, ValueHash: sha256.Sum256(left[0].Value)})
		}
		if len(got.Next) == 0 || !keys.Has(got.Next) {
			reply.Pages = append(reply.Pages, records)
			continue
		}
		if len(records) > 0 {
			reply.Pages, reply.More, s.resumeAt = append(reply.Pages, records), true, bytes.Clone(got.Next)
		}
		break
	}
	return reply, nil
}

// answerValues asks the archive again only for a page that took several replies.
func (s *source) answerValues(records []page.Record) (wire.Message, error) {
	if _, ok := s.values[string(records[0].Key)]; !ok {
		if _, err := s.fetch([]wire.KeyRange{{Lo: records[0].Key, Hi: s.state.Hi}}); err != nil {
			return nil, err
		}
	}
	reply := new(wire.RepairValues)
	for _, r := range records {
		value, ok := s.values[string(r.Key)]
		if !ok {
			break
		}
		reply.Values = append(reply.Values, value)
	}
	if len(reply.Values) == 0 {
		return nil, errBadReply
	}
	return reply, nil
}
