package main

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
)

// A valueLog holds every write in order, in segments. It is the write-ahead log too, so a
// value is written once until its segment is cleaned. A record is its shard (4 bytes), the
// lengths of its key (2) and value (4), the key and the value.
type valueLog struct {
	dir          string
	segmentBytes int64
	files        map[int64]*os.File // by segment
	end          int64              // of what is written
	buf          []byte             // follows end, within one segment
}

const recordHeaderBytes = 10

func (l *valueLog) add(shard int, key, value []byte) place {
	size := int64(recordHeaderBytes + len(key) + len(value))
	if at := l.end + int64(len(l.buf)); at%l.segmentBytes+size >= l.segmentBytes {
		l.sync()
		l.end += l.segmentBytes - at%l.segmentBytes
	}
	l.buf = binary.LittleEndian.AppendUint32(l.buf, uint32(shard))
	l.buf = binary.LittleEndian.AppendUint16(l.buf, uint16(len(key)))
	l.buf = binary.LittleEndian.AppendUint32(l.buf, uint32(len(value)))
	l.buf = append(append(l.buf, key...), value...)
	return placeOf(l.end+int64(len(l.buf)-len(value)), len(value))
}

func (l *valueLog) path(segment int64) string {
	return filepath.Join(l.dir, fmt.Sprintf("%06d.values", segment))
}

func (l *valueLog) sync() {
	segment := l.end / l.segmentBytes
	if l.files[segment] == nil {
		l.files[segment] = must(os.Create(l.path(segment)))
	}
	must(l.files[segment].Write(l.buf))
	check(l.files[segment].Sync())
	l.end, l.buf = l.end+int64(len(l.buf)), l.buf[:0]
}

func (l *valueLog) read(p place) []byte {
	value := make([]byte, p.length())
	must(l.files[p.offset()/l.segmentBytes].ReadAt(value, p.offset()%l.segmentBytes))
	return value
}

// each calls f with every record of a segment.
func (l *valueLog) each(segment int64, f func(shard int, key, value []byte, at place)) {
	data := must(os.ReadFile(l.path(segment)))
	for at := 0; at < len(data); {
		shard, keyAt := binary.LittleEndian.Uint32(data[at:]), at+recordHeaderBytes
		valueAt := keyAt + int(binary.LittleEndian.Uint16(data[at+4:]))
		at = valueAt + int(binary.LittleEndian.Uint32(data[at+6:]))
		f(int(shard), data[keyAt:valueAt], data[valueAt:at], placeOf(segment*l.segmentBytes+int64(valueAt), at-valueAt))
	}
}

func (l *valueLog) remove(segment int64) {
	check(l.files[segment].Close())
	check(os.Remove(l.path(segment)))
	delete(l.files, segment)
}
