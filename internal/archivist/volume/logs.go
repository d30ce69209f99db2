package volume

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/sys/durable"
)

// This file reads the logs of such a volume as manifest.go opens. Pebble stops at a log's first bad byte, which would cost every later
// epoch. All that a volume gives is checked against a root, so it is safe to go on with the records that are sound.
//
// A record is one chunk, or a first, some middle and a last one. A chunk never crosses a multiple of 32 KiB, and is:
//
//	checksum (4) | length of the payload (2) | kind (1) | number of the log (4) | synced offset (8) | payload
//
// A database's first log has short headers, without the offset.

const shortHeaderBytes, chunkHeaderBytes = 11, 19

// The kinds of chunk with a short header. Those with a long one follow, in the same order.
const fullChunk, firstChunk, lastChunk, chunkKinds = 5, 6, 8, 4

// cutChunk returns the chunk of a log that data starts with, or a kind of zero. A file is used
// again for later logs, so it may end with the chunks of an earlier one.
func cutChunk(data []byte, log uint32) (kind byte, payload, rest []byte) {
	if len(data) < shortHeaderBytes || binary.LittleEndian.Uint32(data[7:]) != log {
		return 0, nil, nil
	}
	kind, start := data[6], shortHeaderBytes
	if kind > lastChunk {
		kind, start = kind-chunkKinds, chunkHeaderBytes
	}
	end := start + int(binary.LittleEndian.Uint16(data[4:]))
	if kind < fullChunk || kind > lastChunk || end > len(data) || checksum(data[6:end]) != binary.LittleEndian.Uint32(data) {
		return 0, nil, nil
	}
	return kind, data[start:end], data[end:]
}

// soundRecords returns the whole records of a log, and whether any chunk comes after bytes that are none.
func soundRecords(data []byte, log uint32) (records [][]byte, holed bool) {
	var begun []byte // nil unless a record is under way
	beforeHole := 0
	for skipped := 0; len(data) > 0; {
		kind, payload, rest := cutChunk(data, log)
		if kind == 0 {
			data, skipped = data[1:], skipped+1
			continue
		}
		if skipped >= chunkHeaderBytes { // Fewer are padding.
			begun, holed, beforeHole = nil, true, len(records)
		}
		if data, skipped = rest, 0; kind == fullChunk || kind == firstChunk {
			begun = []byte{}
		} else if begun == nil {
			continue
		}
		if begun = append(begun, payload...); kind == fullChunk || kind == lastChunk {
			records, begun = append(records, begun), nil
		}
	}
	// A power cut leaves holes too, but only in the epoch that was being synced, which then never was.
	if holed && !slices.ContainsFunc(records[beforeHole:max(beforeHole, len(records)-1)], isCommit) {
		records = records[:beforeHole]
	}
	return records, holed
}

// isCommit reports whether a record is the batch that ends an epoch, which starts with its root.
func isCommit(record []byte) bool {
	batch := batchrepr.Read(record)
	_, key, _, ok, _ := batch.Next()
	return ok && len(key) > 0 && key[0] == rootKind
}

// A salvagingFS shows Pebble each log with only its sound records. It changes no file.
type salvagingFS struct {
	vfs.FS
	volume   *Volume
	manifest []byte // unless nil, it stands in for the folder's own
}

// List leaves out the file of options, which has no records. Pebble would refuse a volume in which that is damaged.
func (s salvagingFS) List(dir string) ([]string, error) {
	names, err := s.FS.List(dir)
	names = slices.DeleteFunc(names, func(name string) bool {
		return strings.HasPrefix(name, "OPTIONS") || s.manifest != nil && strings.HasPrefix(name, markerPrefix)
	})
	if s.manifest != nil {
		names = append(names, madeMarkers...)
	}
	return names, err
}

func (s salvagingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if s.manifest != nil && s.PathBase(path) == madeManifest {
		return vfs.NewMemFile(s.manifest), nil
	}
	name, isLog := strings.CutSuffix(s.PathBase(path), logSuffix)
	number, err := strconv.ParseUint(name, 10, 64)
	if !isLog || err != nil {
		return s.FS.Open(path, options...)
	}
	data, err := durable.ReadFile(s.FS, path)
	if err != nil {
		return nil, err
	}
	records, holed := soundRecords(data, uint32(number))
	if holed {
		_ = s.volume.Condemn(fmt.Errorf("%s has lost records", s.PathBase(path)))
	}
	data, err = encodeRecords(records)
	return vfs.NewMemFile(data), err
}
