package backup

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sort"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/repair"
	"github.com/shardroot/shardroot/verify"
)

// A base file has one shard as a restored registry starts with it: the records of each page, then an index, and then
// the offset of that in eight big-endian bytes. It has no proofs, since a node takes only what gives the sealed commitment.

// BaseName returns the name of a shard's base file.
func BaseName(shard uint32) string { return fmt.Sprintf("base-%05d", shard) }

const offsetBytes = 8

type baseIndex struct {
	pages []wire.PageInfo
	ends  []uint64 // of each page's records in the file
}

func (x *baseIndex) Walk(c *codec.C) {
	c.Magic("shardroot base 1\n")
	codec.List(c, &x.pages)
	if codec.Each(c, &x.ends, codec.Uint[uint64]); len(x.ends) != len(x.pages) || len(x.pages) == 0 {
		c.Fail("the index does not fit its pages")
	}
}

type baseRecord struct{ key, value []byte }

func (r *baseRecord) Walk(c *codec.C) {
	c.Bytes(&r.key)
	c.Bytes(&r.value)
}

// writeBase durably writes the base file of a shard that has been replayed.
func (r *replayed) writeBase(path string, shard verify.Shard) (err error) {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	out, from, x := bufio.NewWriterSize(file, 1<<20), r.from[shard.Number], baseIndex{pages: r.pages[shard.Number]}
	var end uint64
	var data []byte
	for i := range x.pages {
		keys := from.lists[shard.Number].Keys(i)
		if err := from.each(keys.Lo, keys.Hi, func(key, value []byte) bool {
			data = codec.Append(data[:0], &baseRecord{key, value})
			n, failed := out.Write(data) // Flush returns that again.
			end += uint64(n)
			return failed == nil
		}); err != nil {
			return err
		}
		x.ends = append(x.ends, end)
	}
	_, _ = out.Write(binary.BigEndian.AppendUint64(codec.Append(nil, &x), end))
	if err := out.Flush(); err != nil {
		return err
	}
	return file.Sync()
}

// A baseReader stands in for a peer that has a base file's shard.
type baseReader struct {
	file *os.File
	baseIndex
}

func openBase(file *os.File) (*baseReader, error) {
	b := &baseReader{file: file}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	end := uint64(max(0, info.Size()-offsetBytes))
	last, err := b.read(end, uint64(info.Size()), uint64(info.Size()))
	if err != nil || len(last) < offsetBytes {
		return nil, errors.Join(err, damaged(errors.New("the file is cut short")))
	}
	index, err := b.read(binary.BigEndian.Uint64(last), end, end)
	if err != nil {
		return nil, err
	} else if err := codec.Decode(index, &b.baseIndex); err != nil {
		return nil, damaged(err)
	} else if b.ends[len(b.ends)-1] != binary.BigEndian.Uint64(last) {
		return nil, damaged(errors.New("the pages do not end at the index"))
	}
	return b, nil
}

func (b *baseReader) read(from, to, limit uint64) ([]byte, error) {
	if from > to || to > limit {
		return nil, damaged(errors.New("an offset is out of range"))
	}
	data := make([]byte, to-from)
	_, err := b.file.ReadAt(data, int64(from))
	return data, err
}

func (b *baseReader) page(i int) (records []baseRecord, _ error) {
	var from uint64
	if i < 0 || i >= len(b.ends) {
		return nil, damaged(errors.New("the file lacks a page"))
	} else if i > 0 {
		from = b.ends[i-1]
	}
	data, err := b.read(from, b.ends[i], b.ends[len(b.ends)-1])
	if err != nil {
		return nil, err
	}
	return records, damaged(codec.Decode(data, codec.Func(func(c *codec.C) {
		for c.Left() > 0 {
			records = append(records, baseRecord{})
			records[len(records)-1].Walk(c)
		}
	})))
}

// answer is a repair.Call. It gives one page at a time.
func (b *baseReader) answer(m wire.Message) (wire.Message, error) {
	switch request := m.(*wire.RepairRequest); request.Part {
	case wire.PagesPart:
		return &wire.RepairPages{Pages: b.pages}, nil
	case wire.RecordsPart:
		records, err := b.page(int(request.Pages[0]))
		hashed := make([]page.Record, len(records))
		for i, r := range records {
			hashed[i] = page.Record{Key: bytes.Clone(r.key), ValueHash: sha256.Sum256(r.value)}
		}
		return &wire.RepairRecords{Pages: [][]page.Record{hashed}}, err
	case wire.ChangesPart:
		return repair.NoChanges(), nil
	default:
		return b.values(request.Records)
	}
}

func (b *baseReader) values(wanted []page.Record) (wire.Message, error) {
	reply := new(wire.RepairValues)
	records, err := b.page(sort.Search(len(b.pages), func(i int) bool { return bytes.Compare(b.pages[i].Lo, wanted[0].Key) > 0 }) - 1)
	for _, r := range records {
		if n := len(reply.Values); n < len(wanted) && bytes.Equal(r.key, wanted[n].Key) {
			reply.Values = append(reply.Values, r.value)
		}
	}
	return reply, err
}

// repairFromBase runs a repair from the base file at path.
func repairFromBase(path string, run func(repair.Call) error) error {
	return withFile(path, func(file *os.File) error {
		b, err := openBase(file)
		if err != nil {
			return err
		}
		return run(b.answer)
	})
}
