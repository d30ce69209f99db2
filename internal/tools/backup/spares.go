package backup

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"sort"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/repair"
)

// A part that did not help is read again when it changes, or after spareRetry.
const spareRetry = time.Minute

// Spares offers a node the parts in a folder, as one more peer to repair from.
// Like a peer they are not trusted, so they can bring back only the state that
// is sealed (R11). It is safe for concurrent use.
type Spares struct {
	Dir    string // need not exist
	Params scheme.Params
	Log    *slog.Logger

	failed sync.Map // shard number to failure
}

type failure struct {
	file os.FileInfo
	at   time.Time
}

// Repair calls run with a stand-in for a peer, if there is a part for shard. It
// reports whether run succeeded.
func (s *Spares) Repair(shard uint32, run func(repair.Call) error) bool {
	path := partPath(s.Dir, shard)
	file, err := os.Stat(path)
	if err != nil {
		return false
	}
	if known, ok := s.failed.Load(shard); ok {
		if f := known.(failure); f.file.Size() == file.Size() && f.file.ModTime().Equal(file.ModTime()) && time.Since(f.at) < spareRetry {
			return false
		}
	}
	err = withPart(path, func(p *part) error {
		peer, err := newStandIn(p, s.Params)
		if err != nil {
			return err
		}
		return run(peer.answer)
	})
	if err != nil {
		s.failed.Store(shard, failure{file, time.Now()})
		s.Log.Warn("the exported part is damaged, or is not the shard as it was last sealed", "shard", shard, "error", err)
		return false
	}
	s.Log.Info("brought a shard back from its exported part", "shard", shard)
	return true
}

// A standIn answers the requests of one repair from a part, one segment at a time.
type standIn struct {
	part     *part
	shape    scheme.Shape
	pages    []wire.PageInfo
	segments []segmentAt

	loaded int // the index of the segment in runs
	runs   []proof.Run
}

type segmentAt struct {
	lo     []byte
	offset int64
}

func newStandIn(p *part, params scheme.Params) (*standIn, error) {
	s := &standIn{part: p, shape: params.Shape, loaded: -1}
	for offset := p.first; offset < p.end; {
		runs, next, err := s.read(offset)
		if err != nil {
			return nil, err
		}
		s.segments, offset = append(s.segments, segmentAt{bytes.Clone(runs[0].Cells[0].Lo), offset}), next
		for i := range runs {
			if r := &runs[i]; r.First == 0 {
				s.pages = append(s.pages, wire.PageInfo{Slot: r.Slot, Lo: bytes.Clone(r.Cells[0].Lo), Digest: r.Digest(params)})
			}
		}
	}
	return s, nil
}

func (s *standIn) read(offset int64) (runs []proof.Run, next int64, err error) {
	segment, next, err := readItem(s.part.file, offset)
	if err == nil {
		runs, err = proof.ParseRange(segment, s.shape)
	}
	return runs, next, err
}

// from returns the cells of one run, from that which holds key on.
func (s *standIn) from(key []byte) ([]proof.Cell, error) {
	i := sort.Search(len(s.segments), func(i int) bool { return bytes.Compare(s.segments[i].lo, key) > 0 }) - 1
	if i >= 0 && i != s.loaded {
		runs, _, err := s.read(s.segments[i].offset)
		if err != nil {
			return nil, err
		}
		s.loaded, s.runs = i, runs
	}
	for _, run := range s.runs {
		if j := sort.Search(len(run.Cells), func(j int) bool { return page.Below(key, run.Cells[j].Hi) }); j < len(run.Cells) {
			return run.Cells[j:], nil
		}
	}
	return nil, errors.New("the part lacks some of the shard's keys")
}

func (s *standIn) answer(m wire.Message) (wire.Message, error) {
	switch request := m.(*wire.RepairRequest); request.Part {
	case wire.PagesPart:
		return &wire.RepairPages{Pages: s.pages}, nil
	case wire.RecordsPart:
		records, err := s.pageRecords(int(request.Pages[0]))
		return &wire.RepairRecords{Pages: [][]page.Record{records}}, err
	default:
		return s.values(request.Records)
	}
}

func (s *standIn) pageRecords(index int) (records []page.Record, err error) {
	hi := s.part.shard.Hi
	if index+1 < len(s.pages) {
		hi = s.pages[index+1].Lo
	}
	for key := s.pages[index].Lo; ; {
		cells, err := s.from(key)
		if err != nil {
			return nil, err
		}
		for _, cell := range cells {
			if len(cell.Key) > 0 {
				records = append(records, page.Record{Key: bytes.Clone(cell.Key), ValueHash: cell.ValueHash})
			}
		}
		next := cells[len(cells)-1].Hi
		if len(next) == 0 || !page.Below(next, hi) || bytes.Compare(next, key) <= 0 {
			return records, nil
		}
		key = next
	}
}

// values returns those of the first few records, up to the end of a segment.
func (s *standIn) values(records []page.Record) (wire.Message, error) {
	reply := new(wire.RepairValues)
	for _, record := range records {
		loaded := s.loaded
		cells, err := s.from(record.Key)
		if err != nil {
			return nil, err
		}
		if s.loaded != loaded && len(reply.Values) > 0 {
			break
		}
		reply.Values = append(reply.Values, cells[0].Value)
	}
	return reply, nil
}
