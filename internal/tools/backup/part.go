package backup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"

	"github.com/shardroot/shardroot/internal/crypto/proof"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/verify"
)

// A part is a list of items, each after its length in four big-endian bytes: a
// partHeader, then the segments of the range proof of the whole shard.
//
// Pages and a listed commitment would be smaller, but would bind nothing until
// every other part was checked too (condition 9).

const (
	partMagic   = "shardroot part 1\n"
	lengthBytes = 4
)

type partHeader struct {
	signedRoot []byte
	shard      verify.Shard
}

func (h *partHeader) Walk(c *codec.C) {
	c.Magic(partMagic)
	c.Bytes(&h.signedRoot)
	walkShard(c, &h.shard)
}

func writeItem(w io.Writer, item []byte) error {
	if err := binary.Write(w, binary.BigEndian, uint32(len(item))); err != nil {
		return err
	}
	_, err := w.Write(item)
	return err
}

// readItem returns the item at offset, and the offset of the next.
func readItem(r io.ReaderAt, offset int64) (item []byte, next int64, err error) {
	var length [lengthBytes]byte
	if _, err = r.ReadAt(length[:], offset); err == nil {
		size := binary.BigEndian.Uint32(length[:])
		if size == 0 || size > proof.MaxBytes {
			return nil, 0, damaged(fmt.Errorf("an item of %d bytes at offset %d", size, offset))
		}
		item = make([]byte, size)
		_, err = r.ReadAt(item, offset+lengthBytes)
	}
	if errors.Is(err, io.EOF) {
		err = damaged(errors.New("the file is cut short"))
	}
	return item, offset + lengthBytes + int64(len(item)), err
}

// A part is an open file of which only the header is parsed, and nothing checked.
type part struct {
	partHeader
	file       io.ReaderAt
	first, end int64 // the offsets of its segments
}

func parsePart(file io.ReaderAt, size int64) (*part, error) {
	header, first, err := readItem(file, 0)
	if err != nil {
		return nil, err
	}
	p := &part{file: file, first: first, end: size}
	return p, damaged(codec.Decode(header, &p.partHeader))
}

// withPart calls use while the part at path is open.
func withPart(path string, use func(*part) error) error { return withFile(path, asPart(path, use)) }

func asPart(path string, use func(*part) error) func(*os.File) error {
	return func(file *os.File) error {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		p, err := parsePart(file, info.Size())
		if err == nil {
			err = use(p)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		return nil
	}
}

// records yields the part's records a segment at a time, each proven under
// root. The sequence ends without an error only if they are all that the shard had.
func (p *part) records(v *verify.Verifier, root verify.Root) iter.Seq2[[]verify.Record, error] {
	return func(yield func([]verify.Record, error) bool) {
		q, offset := verify.Question{Start: p.shard.Lo, End: p.shard.Hi}, p.first
		for more := true; more; {
			segment, next, err := readItem(p.file, offset)
			if err != nil {
				yield(nil, err)
				return
			}
			proven, err := v.CheckSegment(root, q, segment)
			if err == nil && (len(proven.Shards) != 1 || !sameShard(proven.Shards[0], p.shard)) {
				err = errors.New("the proof is of another shard than the header names")
			}
			if err != nil {
				yield(nil, damaged(fmt.Errorf("the segment at offset %d: %w", offset, err)))
				return
			}
			if !yield(proven.Records, nil) {
				return
			}
			q, more = q.After(proven)
			offset = next
		}
		if offset != p.end {
			yield(nil, damaged(errors.New("the file goes on after the end of the shard")))
		}
	}
}

// A Part is what one file is proven to hold.
type Part struct {
	verify.Shard
	Signed  *verify.SignedRoot
	Records int
	Bytes   int64 // of the file
}

// CheckPart checks one part by itself, under the signed root that it carries.
// A fault in its bytes wraps verify.ErrInvalid.
func CheckPart(v *verify.Verifier, path string) (found Part, err error) {
	err = withPart(path, func(p *part) error {
		found, err = p.check(v)
		return err
	})
	return found, err
}

func (p *part) check(v *verify.Verifier) (Part, error) {
	signed, err := v.Key().CheckSignedRoot(p.signedRoot)
	if err != nil {
		return Part{}, err
	}
	found := Part{Shard: p.shard, Signed: signed, Bytes: p.end}
	for records, err := range p.records(v, signed.Root) {
		if err != nil {
			return Part{}, err
		}
		found.Records += len(records)
	}
	return found, nil
}
