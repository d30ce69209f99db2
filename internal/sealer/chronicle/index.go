package chronicle

import (
	"hash/crc32"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
)

// An Index says where an epoch's files have each run of shard numbers, so that one run can be read alone.
type Index struct {
	runShards int
	files     []fileIndex // the full table first
}

type fileIndex struct {
	epoch   uint64
	version uint8
	runs    []span
}

// A span is some bytes of a file, with the checksum that they had when the whole file was found intact.
type span struct{ start, end, sum uint32 }

func (x *Index) add(file []byte, t *table, count int) {
	runs := make([]span, count/x.runShards+1)
	for i, s := range t.Shards {
		run := &runs[int(s.Shard)/x.runShards]
		if run.end == 0 {
			run.start = uint32(len(file) - t.left[i])
		}
		run.end = uint32(len(file) - t.left[i+1])
	}
	for i, run := range runs {
		runs[i].sum = crc32.ChecksumIEEE(file[run.start:run.end])
	}
	x.files = append(x.files, fileIndex{t.Epoch, t.version, runs})
}

// Run is Get for the run of shard numbers that has the given one. After an error, Get says what is wrong.
func (t *Tables) Run(x *Index, shard uint32) ([]*ledger.Shard, error) {
	shards, run := make([]*ledger.Shard, x.runShards), int(shard)/x.runShards
	for _, file := range x.files {
		rows, err := t.readSpan(file.epoch, file.runs[run])
		if err != nil {
			return nil, err
		}
		err = codec.Decode(rows, codec.Func(func(c *codec.C) {
			for c.Left() > 0 {
				var s *ledger.Shard
				if walkRow(c, file.version, &s); int(s.Shard)/x.runShards == run {
					shards[int(s.Shard)%x.runShards] = s
				}
			}
		}))
		if err != nil {
			return nil, err
		}
	}
	return shards, nil
}

func (t *Tables) readSpan(epoch uint64, s span) ([]byte, error) {
	file, err := t.fs.Open(t.path(epoch))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, s.end-s.start)
	if n, err := file.ReadAt(data, int64(s.start)); n < len(data) {
		return nil, err
	}
	if crc32.ChecksumIEEE(data) != s.sum {
		return nil, errDamaged(epoch)
	}
	return data, nil
}
