package backup

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/verify"
)

var (
	errNoPart    = errors.New("no part covers its range")
	errLacksKeys = damaged(errors.New("the part lacks some of the shard's keys"))
)

// A partReader reads records from the parts in a folder, one segment at a time. It checks no proof.
type partReader struct {
	shape    scheme.Shape
	own      string   // the path of the part under the shard's number
	unopened []string // with own first
	opened   []*openedPart
	lacking  error // what to say of a key that none of those has

	loaded *segmentAt // the one in runs
	runs   []proof.Run
}

type openedPart struct {
	verify.Shard
	path  string
	epoch uint64
	// These are nil until the part is needed. The pages have no digests.
	segments []segmentAt
	pages    []wire.PageInfo
}

type segmentAt struct {
	lo     []byte
	offset int64
}

// newPartReader prefers the part under the shard's number, though that may be of an earlier shard with other keys.
func newPartReader(dir string, shard uint32, shape scheme.Shape) (*partReader, error) {
	s := &partReader{shape: shape, own: partPath(dir, shard), lacking: errNoPart}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if path := filepath.Join(dir, entry.Name()); path == s.own {
			s.unopened = slices.Insert(s.unopened, 0, path)
		} else if strings.HasPrefix(entry.Name(), partPrefix) && !strings.HasSuffix(path, durable.TempSuffix) {
			s.unopened = append(s.unopened, path)
		}
	}
	return s, err
}

// find returns the first part whose range has key.
func (s *partReader) find(key []byte) (*openedPart, error) {
	for i := 0; ; i++ {
		for i == len(s.opened) {
			if err := s.openNext(); err != nil {
				return nil, err
			}
		}
		if p := s.opened[i]; page.Within(key, p.Lo, p.Hi) {
			return p, s.index(p)
		}
	}
}

func (s *partReader) openNext() error {
	if len(s.unopened) == 0 {
		return s.lacking
	}
	path := s.unopened[0]
	s.unopened = s.unopened[1:]
	err := withPart(path, func(p *part) error {
		signed, err := verify.ParseSignedRoot(p.signedRoot)
		if err == nil {
			s.opened = append(s.opened, &openedPart{Shard: p.shard, path: path, epoch: signed.Epoch})
		}
		return err
	})
	if err != nil && path != s.own {
		// It may be the one that is wanted, or be damaged and of no concern to this shard.
		s.lacking, err = fmt.Errorf("%w, unless that is %v", errNoPart, err), nil //nolint:errorlint // It must not be blamed.
	}
	return err
}

// index notes where a part's segments and pages start.
func (s *partReader) index(p *openedPart) error {
	if p.pages != nil {
		return nil
	}
	return withPart(p.path, func(file *part) error {
		var segments []segmentAt
		var pages []wire.PageInfo
		for offset := file.first; offset < file.end; {
			runs, next, err := s.read(file, offset)
			if err != nil {
				return err
			}
			segments, offset = append(segments, segmentAt{bytes.Clone(runs[0].Cells[0].Lo), offset}), next
			for i := range runs {
				if r := &runs[i]; r.First == 0 {
					pages = append(pages, wire.PageInfo{Slot: r.Slot, Lo: bytes.Clone(r.Cells[0].Lo)})
				}
			}
		}
		if len(pages) == 0 || !bytes.Equal(pages[0].Lo, p.Lo) || !bytes.Equal(segments[0].lo, p.Lo) {
			return errLacksKeys
		}
		p.segments, p.pages = segments, pages
		return nil
	})
}

func (s *partReader) read(p *part, offset int64) (runs []proof.Run, next int64, err error) {
	segment, next, err := readItem(p.file, offset)
	if err == nil {
		runs, err = proof.ParseRange(segment, s.shape)
		err = damaged(err)
	}
	return runs, next, err
}

// from returns the cells of one run, from that which holds key on.
func (s *partReader) from(key []byte) ([]proof.Cell, error) {
	p, err := s.find(key)
	if err != nil {
		return nil, err
	}
	i := sort.Search(len(p.segments), func(i int) bool { return bytes.Compare(p.segments[i].lo, key) > 0 }) - 1
	if at := &p.segments[i]; at != s.loaded {
		s.loaded = nil
		if err := withPart(p.path, func(file *part) (err error) {
			s.runs, _, err = s.read(file, at.offset)
			return err
		}); err != nil {
			return nil, err
		}
		s.loaded = at
	}
	for _, run := range s.runs {
		if j := sort.Search(len(run.Cells), func(j int) bool { return page.Below(key, run.Cells[j].Hi) }); j < len(run.Cells) {
			return run.Cells[j:], nil
		}
	}
	return nil, errLacksKeys
}

// records returns those in [lo, hi).
func (s *partReader) records(lo, hi []byte) (records []page.Record, err error) {
	for key := lo; ; {
		cells, err := s.from(key)
		if err != nil {
			return nil, err
		}
		for _, cell := range cells {
			if len(cell.Key) > 0 && page.Within(cell.Key, key, hi) {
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
func (s *partReader) values(records []page.Record) (wire.Message, error) {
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
