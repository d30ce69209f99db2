package wal

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

func framed(payload string) []byte {
	return frame.Append(nil, codec.Func(func(c *codec.C) { c.Fixed([]byte(payload)) }))
}

const testBlockBytes = 256

// blocksOf writes a segment with two blocks for each of three Appends, and a record at the start of
// each block. So a block of one such segment fits into any place of another, frame for frame.
func blocksOf(t *testing.T, s segment) (data []byte, bodies []string) {
	fs := vfs.NewMem()
	l, err := Open(fs, "wal", s.tag, ignore)
	if err != nil {
		t.Fatal(err)
	}
	l.segments = []segment{{s.number - 1, s.tag}}
	for block, before := range []int{len(magic) + frame.Overhead, 0, frame.Overhead, 0, frame.Overhead, 0} {
		bodies = append(bodies, fmt.Sprintf("%-*s", testBlockBytes-before-recordOverhead, fmt.Sprint(s, block)))
	}
	for pair := range slices.Chunk(bodies, 2) {
		add(t, l, pair...)
	}
	if data, err = durable.ReadFile(fs, l.path(s)); len(data) != len(bodies)*testBlockBytes {
		t.Fatalf("the segment has %d bytes (%v)", len(data), err)
	}
	return data, bodies
}

// openWith opens a log of one segment.
func openWith(t *testing.T, s segment, data []byte, replay func([]byte) error) (*Log, error) {
	fs := vfs.NewMem()
	if err := errors.Join(fs.MkdirAll("wal", 0o700), durable.WriteFile(fs, "wal/"+s.name(), bytes.Clone(data))); err != nil {
		t.Fatal(err)
	}
	return Open(fs, "wal", testTag, replay)
}

func TestAMisplacedBlockIsDamage(t *testing.T) {
	own := segment{1, testTag}
	sound, bodies := blocksOf(t, own)
	another := func(s segment) []byte { data, _ := blocksOf(t, s); return data }
	filled := func(start ...[]byte) []byte {
		return append(slices.Concat(start...), make([]byte, testBlockBytes)...)[:testBlockBytes]
	}
	for name, source := range map[string][]byte{
		"this segment":        sound,
		"another segment":     another(segment{2, testTag}),
		"another log":         another(segment{1, 0x1d2b7740c3a9e6f1}),
		"a released WAL":      filled([]byte("srwal\x00\x00\x01"), appendStart, framed("\x01old")),
		"the middle of one":   filled(appendStart, framed("\x01old")),
		"a file of the store": filled(framed("shardroot store 3")),
		"a long frame":        filled(framed(strings.Repeat("x", 2*len(sound)))),
	} {
		for from, block := range slices.Collect(slices.Chunk(source, testBlockBytes)) {
			for to := range bodies {
				data := bytes.Clone(sound)
				if copy(data[to*testBlockBytes:], block); bytes.Equal(data, sound) {
					continue
				}
				var got []string
				l, err := openWith(t, own, data, into(&got))
				if err != nil {
					t.Fatal(err)
				}
				// All before the block is replayed, and after it nothing but the segment's later records.
				if len(got) < to || !slices.Equal(got[:to], bodies[:to]) ||
					slices.ContainsFunc(got[to:], func(body string) bool { return !slices.Contains(bodies[to+1:], body) }) {
					t.Errorf("block %d of %s in place %d: replayed %q", from, name, to, strings.Fields(strings.Join(got, "")))
				}
				if inLastAppend := to >= len(bodies)-2; l.Damage() == nil && !inLastAppend {
					t.Errorf("block %d of %s in place %d: no damage is told", from, name, to)
				}
			}
		}
	}
}

func TestOnlyAStampedRecordTellsOfALaterFormat(t *testing.T) {
	stamped, bodies := blocksOf(t, segment{1, testTag})
	released := []byte("srwal\x00\x00\x01")
	for _, body := range bodies {
		released = slices.Concat(released, appendStart, framed("\x01"+body))
	}
	for s, data := range map[segment][]byte{{1, testTag}: stamped, {1, 0}: released} {
		var got []string
		l, err := openWith(t, s, data, func(r []byte) error {
			if string(r[1:]) == bodies[1] {
				return codec.ErrVersion
			}
			return into(&got)(r)
		})
		if s.stamped() && (!errors.Is(err, codec.ErrVersion) || len(got) != 1) {
			t.Errorf("%s: got %v and %d records, want ErrVersion after the first", s.name(), err, len(got))
		} else if !s.stamped() && (err != nil || l.Damage() == nil || len(got) != len(bodies)-1) {
			t.Errorf("%s: got %v and %d records, want damage to one", s.name(), err, len(got))
		}
		for version := range 256 {
			data[len(magic)-1], got = byte(version), nil
			if _, err := openWith(t, s, data, into(&got)); err != nil || !slices.Equal(got, bodies) {
				t.Errorf("%s with %d in its magic: got %v and %d records", s.name(), version, err, len(got))
			}
		}
	}
}

func TestOnlyASegmentsOwnNameIsRead(t *testing.T) {
	for _, s := range []segment{{42, 0}, {42, testTag}} {
		if got, ok := parseName(s.name()); !ok || got != s {
			t.Errorf("%s was read as %v", s.name(), got)
		}
		for _, stray := range []string{"._" + s.name(), s.name() + ".bak", s.name()[1:], strings.Replace(s.name(), ".", " copy.", 1)} {
			if _, ok := parseName(stray); ok {
				t.Errorf("%s was taken for a segment", stray)
			}
		}
	}
}
