package backup

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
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
	// cells are those of the page that was last read, whose index is at.
	at    int
	cells []baseCell
}

// A baseCell is a record, and where its value lies in the file. A page's values may be larger than a node's memory.
type baseCell struct {
	key      []byte
	from, to uint64
}

// baseReplyBytes is the size at which a reply takes no more values.
const baseReplyBytes = 1 << 20

func openBase(file *os.File) (*baseReader, error) {
	b := &baseReader{file: file, at: -1}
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

// page returns the cells of one. value, unless nil, is given each one's value to read.
func (b *baseReader) page(i int, value func(key []byte, from io.Reader) error) (cells []baseCell, _ error) {
	var at uint64
	if i < 0 || i >= len(b.ends) {
		return nil, damaged(errors.New("the file lacks a page"))
	} else if i > 0 {
		at = b.ends[i-1]
	}
	end := b.ends[i]
	if at > end || end > b.ends[len(b.ends)-1] {
		return nil, damaged(errors.New("an offset is out of range"))
	}
	from := func(at uint64) io.Reader { return io.NewSectionReader(b.file, int64(at), int64(end-at)) }
	in := bufio.NewReader(from(at))
	// length reads that of the next field, and moves at past the field.
	length := func(most uint64) (uint64, error) {
		head, err := in.Peek(int(min(binary.MaxVarintLen64, end-at)))
		n, size := binary.Uvarint(head)
		if err == nil && (size <= 0 || n > min(most, end-at-uint64(size))) {
			err = damaged(errors.New("a record does not fit its page"))
		} else if err == nil {
			at += uint64(size) + n
			_, err = in.Discard(size)
		}
		return n, err
	}
	for at < end {
		keyBytes, err := length(wire.MaxKeyBytes)
		if err != nil {
			return nil, err
		}
		key := make([]byte, keyBytes)
		if _, err := io.ReadFull(in, key); err != nil {
			return nil, err
		}
		valueBytes, err := length(wire.MaxValueBytes)
		switch {
		case err != nil:
		case value != nil:
			err = value(key, io.LimitReader(in, int64(valueBytes)))
		case valueBytes > uint64(in.Buffered()):
			in.Reset(from(at))
		default:
			_, err = in.Discard(int(valueBytes))
		}
		if cells = append(cells, baseCell{key, at - valueBytes, at}); err != nil {
			return nil, err
		}
	}
	return cells, nil
}

func (b *baseReader) records(i int) (wire.Message, error) {
	var hashed []page.Record
	hash, buffer := sha256.New(), make([]byte, 4<<10)
	_, err := b.page(i, func(key []byte, value io.Reader) error {
		hash.Reset()
		_, err := io.CopyBuffer(hash, value, buffer)
		hashed = append(hashed, page.Record{Key: key, ValueHash: [sha256.Size]byte(hash.Sum(buffer[:0]))})
		return err
	})
	return &wire.RepairRecords{Pages: [][]page.Record{hashed}}, err
}

// answer is a repair.Call. It gives one page at a time.
func (b *baseReader) answer(m wire.Message) (wire.Message, error) {
	switch request := m.(*wire.RepairRequest); request.Part {
	case wire.PagesPart:
		return &wire.RepairPages{Pages: b.pages}, nil
	case wire.RecordsPart:
		return b.records(int(request.Pages[0]))
	case wire.ChangesPart:
		return repair.NoChanges(), nil
	default:
		return b.values(request.Records)
	}
}

// values gives those of the first few records. They lie in one page, and are read at once.
func (b *baseReader) values(wanted []page.Record) (_ wire.Message, err error) {
	if i := sort.Search(len(b.pages), func(i int) bool { return bytes.Compare(b.pages[i].Lo, wanted[0].Key) > 0 }) - 1; i != b.at {
		if b.cells, err = b.page(i, nil); err != nil {
			b.at = -1
			return nil, err
		}
		b.at = i
	}
	var taken []baseCell
	for _, c := range b.cells {
		if n := len(taken); n == len(wanted) || n > 0 && c.to-taken[0].from > baseReplyBytes {
			break
		} else if bytes.Equal(c.key, wanted[n].Key) {
			taken = append(taken, c)
		}
	}
	if len(taken) == 0 {
		return nil, damaged(errors.New("the file lacks a record"))
	}
	first, reply := taken[0].from, new(wire.RepairValues)
	data, err := b.read(first, taken[len(taken)-1].to, b.ends[b.at])
	for i := 0; i < len(taken) && err == nil; i++ {
		reply.Values = append(reply.Values, data[taken[i].from-first:taken[i].to-first:taken[i].to-first])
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
