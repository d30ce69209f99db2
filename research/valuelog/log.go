package valuelog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
)

const segmentBytes = 64 << 20

// inLog appends values to segments, each after its key, and keeps in Pebble the
// hash and where the value is: segment, offset and length, 4 bytes each.
type inLog struct {
	inPebble
	dir        string
	segments   []*segment // by number
	oldest     int        // the first that has not been cleaned
	rows, dead int        // in the segments
	buffer     []byte
}

type segment struct {
	file *os.File
	size int
}

// OpenLog returns the layout in which a value is written once, and again only
// when its segment is cleaned.
func OpenLog(dir string) (Layout, error) {
	db, err := open(filepath.Join(dir, "index"), func(*pebble.Options) {})
	if err != nil {
		return nil, err
	}
	l := &inLog{inPebble: inPebble{db}, dir: dir}
	return l, l.rotate()
}

func (l *inLog) rotate() error {
	f, err := os.Create(filepath.Join(l.dir, fmt.Sprint(len(l.segments))))
	l.segments = append(l.segments, &segment{file: f})
	return err
}

func (l *inLog) append(b *pebble.Batch, rows []Row) error {
	number := len(l.segments) - 1
	s, index := l.segments[number], make([]byte, 0, 64)
	l.buffer = l.buffer[:0]
	for _, r := range rows {
		l.buffer = binary.BigEndian.AppendUint16(l.buffer, uint16(len(r.Key)))
		l.buffer = binary.BigEndian.AppendUint32(l.buffer, uint32(len(r.Value)))
		l.buffer = append(l.buffer, r.Key...)
		index = binary.BigEndian.AppendUint32(append(index[:0], r.Hash[:]...), uint32(number))
		index = binary.BigEndian.AppendUint32(index, uint32(s.size+len(l.buffer)))
		index = binary.BigEndian.AppendUint32(index, uint32(len(r.Value)))
		l.buffer = append(l.buffer, r.Value...)
		if err := b.Set(r.Key, index, nil); err != nil {
			return err
		}
	}
	if _, err := s.file.Write(l.buffer); err != nil {
		return err
	}
	if s.size += len(l.buffer); s.size < segmentBytes {
		return nil
	}
	return errors.Join(s.file.Sync(), l.rotate())
}

func (l *inLog) Commit(rows []Row, dead [][]byte) error {
	b := l.db.NewBatch()
	defer b.Close()
	if err := l.append(b, rows); err != nil {
		return err
	}
	if err := remove(b, dead); err != nil {
		return err
	}
	l.dead += len(dead)
	if l.rows += len(rows); float64(l.dead) < garbageRatio*float64(l.rows) || l.oldest == len(l.segments)-1 {
		return nil
	}
	return l.clean()
}

// clean moves the oldest segment's live values to the newest, and deletes it.
// Finding them takes one look-up in the index for each value.
func (l *inLog) clean() error {
	old := l.segments[l.oldest]
	data, err := os.ReadFile(old.file.Name())
	if err != nil {
		return err
	}
	var live []Row
	for ; len(data) > 0; l.rows-- {
		keyEnd := 6 + int(binary.BigEndian.Uint16(data))
		end := keyEnd + int(binary.BigEndian.Uint32(data[2:]))
		r := Row{Key: data[6:keyEnd], Value: data[keyEnd:end]}
		data = data[end:]
		index, closer, err := l.db.Get(r.Key)
		if errors.Is(err, pebble.ErrNotFound) {
			l.dead--
			continue
		} else if err != nil {
			return err
		}
		copy(r.Hash[:], index)
		live = append(live, r)
		if err := closer.Close(); err != nil {
			return err
		}
	}
	b := l.db.NewBatch()
	defer b.Close()
	l.rows += len(live)
	l.oldest++
	return errors.Join(l.append(b, live), b.Commit(pebble.NoSync), old.file.Close(), os.Remove(old.file.Name()))
}

func (l *inLog) Value(key []byte) ([]byte, error) {
	at, err := afterHash(l.db, key)
	if err != nil {
		return nil, err
	}
	value := make([]byte, binary.BigEndian.Uint32(at[8:]))
	_, err = l.segments[binary.BigEndian.Uint32(at)].file.ReadAt(value, int64(binary.BigEndian.Uint32(at[4:])))
	return value, err
}

func (l *inLog) DiskBytes() int64 {
	total := l.inPebble.DiskBytes()
	for _, s := range l.segments[l.oldest:] {
		total += int64(s.size)
	}
	return total
}

func (l *inLog) Close() error {
	err := l.db.Close()
	for _, s := range l.segments[l.oldest:] {
		err = errors.Join(err, s.file.Close())
	}
	return err
}
