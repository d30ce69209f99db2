package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/repair"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/verify"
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
	stamp string // tells whether the file has changed
	at    time.Time
}

// Repair calls run with a stand-in for a peer, if a part has the shard's keys. It
// reports whether run succeeded.
func (s *Spares) Repair(state *wire.ShardState, run func(repair.Call) error) bool {
	shard := verify.Shard{Number: state.Shard, Lo: state.Lo, Hi: state.Hi}
	// Without a part of its own, a shard is worth another try when the folder changes.
	seen, err := os.Stat(partPath(s.Dir, shard.Number))
	if errors.Is(err, fs.ErrNotExist) {
		if seen, err = os.Stat(s.Dir); errors.Is(err, fs.ErrNotExist) {
			if _, err := os.Lstat(s.Dir); err != nil {
				return false
			}
		}
	}
	stamp := fmt.Sprint(err)
	if err == nil {
		stamp = fmt.Sprint(seen.Size(), seen.ModTime(), seen.Mode())
	}
	if known, ok := s.failed.Load(shard.Number); ok && known.(failure).stamp == stamp && time.Since(known.(failure).at) < spareRetry {
		return false
	}
	if err == nil {
		err = s.try(shard, run)
	}
	if err == nil {
		s.Log.Info("brought a shard back from its exported part", "shard", shard.Number)
		return true
	}
	s.failed.Store(shard.Number, failure{stamp, time.Now()})
	// An operator gives up the registry on the first of these, so nothing but the part's own bytes may cause it.
	message := "an exported part could not be read or stored, and will be tried again"
	if errors.Is(err, replica.ErrDiverged) || errors.Is(err, verify.ErrInvalid) {
		message = "the exported part is damaged, or is not the shard as it was last sealed"
	} else if errors.Is(err, errNoPart) {
		message = "no exported part has the shard's keys"
	}
	s.Log.Warn(message, "shard", shard.Number, "folder", s.Dir, "error", err)
	return false
}

var errNoPart = errors.New("no part covers its range")

// try offers the first part that may have all the shard's records: its own, or that of the shard from which it has since
// split off. The part of its number may be that of an earlier shard, with other keys.
func (s *Spares) try(shard verify.Shard, run func(repair.Call) error) error {
	entries, err := os.ReadDir(s.Dir)
	if err != nil {
		return err
	}
	var paths []string
	for _, entry := range entries {
		if path := filepath.Join(s.Dir, entry.Name()); path == partPath(s.Dir, shard.Number) {
			paths = slices.Insert(paths, 0, path)
		} else if strings.HasPrefix(entry.Name(), partPrefix) && !strings.HasSuffix(path, durable.TempSuffix) {
			paths = append(paths, path)
		}
	}
	failure := errNoPart
	for _, path := range paths {
		covers := false
		err := withPart(path, func(p *part) error {
			// A shard that ends after the part may have absorbed only empty ones.
			if covers = page.Within(shard.Lo, p.shard.Lo, p.shard.Hi); !covers {
				return nil
			}
			peer, err := newStandIn(p, s.Params)
			if err == nil {
				err = peer.narrow(s.Params, shard)
			}
			if err != nil {
				return err
			}
			return run(peer.answer)
		})
		if covers || err != nil && path == partPath(s.Dir, shard.Number) {
			return err
		} else if err != nil {
			// It may be the one that is wanted, or be damaged and of no concern to this shard.
			failure = fmt.Errorf("%w, unless that is %v", errNoPart, err) //nolint:errorlint // See above.
		}
	}
	return failure
}

// A standIn answers the requests of one repair from a part, one segment at a time.
type standIn struct {
	part     *part
	shape    scheme.Shape
	pages    []wire.PageInfo
	hi       []byte // where the last ends
	segments []segmentAt

	loaded int // the index of the segment in runs
	runs   []proof.Run
}

type segmentAt struct {
	lo     []byte
	offset int64
}

func newStandIn(p *part, params scheme.Params) (*standIn, error) {
	s := &standIn{part: p, shape: params.Shape, hi: p.shard.Hi, loaded: -1}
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

// narrow makes the pages those that splits, and merges of empty shards, would have left a shard that starts in the part's range.
// The lower half keeps its slots, and the upper half numbers its own from 0, as in store.Split.
func (s *standIn) narrow(params scheme.Params, shard verify.Shard) error {
	if sameShard(shard, s.part.shard) {
		return nil
	}
	first := sort.Search(len(s.pages), func(i int) bool { return bytes.Compare(s.pages[i].Lo, shard.Lo) > 0 }) - 1
	end := sort.Search(len(s.pages), func(i int) bool { return !page.Below(s.pages[i].Lo, shard.Hi) })
	if first < 0 || end <= first {
		return errLacksKeys
	}
	s.pages, s.hi = s.pages[first:end], shard.Hi
	s.pages[0].Lo = shard.Lo
	for i := range s.pages {
		records, err := s.pageRecords(i)
		if err != nil {
			return err
		}
		p := &s.pages[i]
		if shard.Number != s.part.shard.Number {
			p.Slot = uint32(i)
		}
		p.Digest = page.Digest(params, shard.Number, p.Slot, &page.Page{Lo: p.Lo, Hi: s.end(i), Records: records})
	}
	return nil
}

// end returns where a page ends.
func (s *standIn) end(index int) []byte {
	if index+1 < len(s.pages) {
		return s.pages[index+1].Lo
	}
	return s.hi
}

var errLacksKeys = damaged(errors.New("the part lacks some of the shard's keys"))

func (s *standIn) read(offset int64) (runs []proof.Run, next int64, err error) {
	segment, next, err := readItem(s.part.file, offset)
	if err == nil {
		runs, err = proof.ParseRange(segment, s.shape)
		err = damaged(err)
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
	return nil, errLacksKeys
}

func (s *standIn) answer(m wire.Message) (wire.Message, error) {
	switch request := m.(*wire.RepairRequest); request.Part {
	case wire.PagesPart:
		return &wire.RepairPages{Pages: s.pages}, nil
	case wire.RecordsPart:
		records, err := s.pageRecords(int(request.Pages[0]))
		return &wire.RepairRecords{Pages: [][]page.Record{records}}, err
	case wire.ChangesPart:
		// A part knows of no changes. A replica that is behind then asks for the pages that differ.
		return repair.NoChanges(), nil
	default:
		return s.values(request.Records)
	}
}

func (s *standIn) pageRecords(index int) (records []page.Record, err error) {
	lo, hi := s.pages[index].Lo, s.end(index)
	for key := lo; ; {
		cells, err := s.from(key)
		if err != nil {
			return nil, err
		}
		for _, cell := range cells {
			if len(cell.Key) > 0 && page.Within(cell.Key, lo, hi) {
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
