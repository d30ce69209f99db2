package wal

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
)

// A segment is one file of the log, named like 000000000000002a-9f3c51d07be48a65.wal. Its name
// says how to read it, since any block of its content may have come from elsewhere.
type segment struct {
	number uint64
	// tag is that of the Log which wrote it. It is zero, and not in the name, if a
	// release of format 1 or 2 did. Those wrote no stamps.
	tag uint64
}

func (s segment) name() string {
	if !s.stamped() {
		return fmt.Sprintf("%016x.wal", s.number)
	}
	return fmt.Sprintf("%016x-%016x.wal", s.number, s.tag)
}

// parseName reports whether a file is a segment, and which.
func parseName(name string) (s segment, ok bool) {
	number, tag, _ := strings.Cut(strings.TrimSuffix(name, ".wal"), "-")
	s.number, _ = strconv.ParseUint(number, 16, 64)
	s.tag, _ = strconv.ParseUint(tag, 16, 64)
	return s, s.name() == name
}

func (s segment) stamped() bool { return s.tag != 0 }

const stampBytes = 8

// stamp returns what starts the payload of a record whose frame is at a given byte. Two places
// in one Log share none unless they lie millions of segments apart, and two of different Logs only by chance.
func (s segment) stamp(at int64) (stamp [stampBytes]byte) {
	binary.LittleEndian.PutUint64(stamp[:], s.tag^s.number<<40^uint64(at))
	return stamp
}
