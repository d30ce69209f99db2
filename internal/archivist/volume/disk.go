package volume

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/bits"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/sys/durable"
)

// This file stands between Pebble and the disk, to spare it the faults that it takes badly.

const (
	logSuffix, tableSuffix = ".log", ".sst"
	// A read of a table that is longer than maxFooterBytes is one whole block, which ends with its checksum.
	maxFooterBytes, checksumBytes = 1 << 10, 4
	// roomPoll is the pause between the tries of a write that finds no room.
	roomPoll = 100 * time.Millisecond
)

const checksumOffset = 0xa282ead8

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum is that of the blocks of Pebble's tables, and of the chunks of its logs.
func checksum(data []byte) uint32 {
	return bits.RotateLeft32(crc32.Checksum(data, castagnoli), -15) + checksumOffset
}

// A disk is the file system of a volume's database.
type disk struct {
	vfs.FS
	volume *Volume
}

func (d disk) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, tableSuffix) {
		return f, err
	}
	return table{f, d.volume}, nil
}

// A table refuses a bad block at once. Pebble would first search it for a flipped bit, at
// each read and only to describe it, which takes half a minute for a block of 1 MiB.
//
// It also tells its volume of a read that fails. The reader may be a compaction, which Pebble would try again for ever.
type table struct {
	vfs.File
	volume *Volume
}

func (t table) ReadAt(p []byte, offset int64) (int, error) {
	n, err := t.File.ReadAt(p, offset)
	if MayPass(err) {
		_ = t.volume.suspect(err) // The reader has err.
	}
	if end := n - checksumBytes; n == len(p) && n > maxFooterBytes && checksum(p[:end]) != binary.LittleEndian.Uint32(p[end:]) {
		return 0, fmt.Errorf("%w: the block at byte %d of a table fails its checksum", pebble.ErrCorruption, offset)
	}
	return n, err
}

func (d disk) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.toWrite(func() (vfs.File, error) { return d.FS.Create(path, category) })
}

func (d disk) ReuseForWrite(old, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.toWrite(func() (vfs.File, error) { return d.FS.ReuseForWrite(old, path, category) })
	if errors.Is(err, fs.ErrNotExist) {
		return d.Create(path, category)
	}
	return f, err
}

func (d disk) toWrite(open func() (vfs.File, error)) (f vfs.File, err error) {
	d.volume.withRoom(func() error {
		f, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return patientFile{f, d.volume}, nil
}

// A patientFile waits for room. Pebble would end the process, and so the reads, if its log or manifest found none.
type patientFile struct {
	vfs.File
	volume *Volume
}

func (f patientFile) Write(p []byte) (written int, err error) {
	f.volume.withRoom(func() error {
		var n int
		n, err = f.File.Write(p[written:])
		written += n
		return err
	})
	return written, err
}

// withRoom repeats write for as long as it finds the disk full, unless v is being opened or closed: readers wait for those.
func (v *Volume) withRoom(write func() error) {
	if !durable.IsFull(write()) {
		return
	}
	v.library.awaitingRoom.Add(1)
	defer v.library.awaitingRoom.Add(-1)
	for full := true; full && v.patient.Load(); full = durable.IsFull(write()) {
		time.Sleep(roomPoll)
	}
}
