package engine

import (
	"math"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// chunkBytes of a table are read at once.
	chunkBytes = 256 << 10
	// maxSurveyedBytes bounds a block or row that is read on the word of unchecked bytes.
	maxSurveyedBytes = 2 << 20
)

// A surveyor lists where the rows of tables start. It reuses its memory.
type surveyor struct {
	chunk []byte
	rows  []placedRow
}

// survey returns the tagged rows of a table, as far as they can be read.
func (s *surveyor) survey(fs vfs.FS, name string, tag TagFunc) []placedRow {
	file, err := fs.Open(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	t := table{name: name, file: file}
	if t.readIndex() != nil {
		return nil
	}
	s.rows = s.rows[:0]
	var chunk []byte
	var chunkAt uint64
	for _, h := range t.blocks {
		if h.Length > maxSurveyedBytes || h.Offset > math.MaxUint32-maxSurveyedBytes {
			break
		}
		if h.Offset < chunkAt || h.Offset+h.Length > chunkAt+uint64(len(chunk)) {
			chunk, chunkAt = readSome(file, int64(h.Offset), max(chunkBytes, int(h.Length)), &s.chunk), h.Offset
			if uint64(len(chunk)) < h.Length {
				break
			}
		}
		s.addRows(h, chunk[h.Offset-chunkAt:][:h.Length], tag)
	}
	return s.rows
}

func (s *surveyor) addRows(h block.Handle, data []byte, tagOf TagFunc) {
	var kind byte
	offset := uint32(h.Offset)
	for data = blockRows(data); len(data) > 0; {
		r, ok := parseRowHeader(data)
		if !ok || r.end > len(data) || r.keyAt == r.valueAt {
			return
		}
		if r.shared == 0 {
			kind = data[r.keyAt]
		}
		if tag, ok := tagOf(kind, r.value(data)); ok {
			s.rows = append(s.rows, placedRow{tag, offset})
		}
		data, offset = data[r.end:], offset+uint32(r.end)
	}
}
