package chronicle

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// fullEvery is how many epochs apart the full tables are. The others hold only
// the shards that changed since the last full one, so that an idle registry
// writes little and any epoch is read from two files.
const fullEvery = ledger.FullEvery

func fullBefore(epoch uint64) uint64 { return epoch - epoch%fullEvery }

type table struct {
	Epoch  uint64
	Shards []*ledger.Shard

	// A decoded table has its version, and how many bytes of the file were left before each shard and after the last.
	version uint8
	left    []int
}

// tableVersion 2 added each shard's commit batch, and the epoch at which it was absorbed.
const tableVersion = 2

func walkTableStart(c *codec.C, version *uint8, epoch *uint64) {
	c.Versions(version, tableVersion)
	codec.Uint(c, epoch)
}

func (t *table) Walk(c *codec.C) {
	version := uint8(tableVersion)
	walkTableStart(c, &version, &t.Epoch)
	codec.Each(c, &t.Shards, func(c *codec.C, s **ledger.Shard) {
		if c.Decoding() {
			t.left = append(t.left, c.Left())
		}
		walkRow(c, version, s)
	})
	if c.Decoding() {
		t.version, t.left = version, append(t.left, c.Left())
	}
}

func walkRow(c *codec.C, version uint8, s **ledger.Shard) {
	if c.Decoding() {
		*s = new(ledger.Shard)
	}
	if (*s).Walk(c); version >= tableVersion {
		c.Bytes(&(*s).Commit)
		codec.Uint(c, &(*s).AbsorbedEpoch)
	}
}

func parseTable(epoch uint64, file []byte) (*table, error) {
	var t table
	if rest, err := frame.Next(file, &t); err != nil || len(rest) > 0 || t.Epoch != epoch {
		return nil, errDamaged(epoch)
	}
	return &t, nil
}

// checkTable tests a file's checksum, and that it starts as the epoch's table does.
func checkTable(epoch uint64, file []byte) error {
	payload, rest, err := frame.Cut(file)
	for version := uint8(1); version <= tableVersion && err == nil && len(rest) == 0; version++ {
		if bytes.HasPrefix(payload, codec.Append(nil, codec.Func(func(c *codec.C) { walkTableStart(c, &version, &epoch) }))) {
			return nil
		}
	}
	return errDamaged(epoch)
}

func errDamaged(epoch uint64) error {
	return fmt.Errorf("%w: the table of epoch %d is damaged", ErrMissing, epoch)
}

// Tables holds the shards of past epochs, in one file an epoch.
type Tables struct {
	fs  vfs.FS
	dir string
	// encoded is the buffer of Put, whose calls do not overlap.
	encoded []byte

	mu sync.Mutex
	// held has the files that exist. One is true if this process wrote it, or found it intact when it last read it.
	held map[uint64]bool
	// room has the room that each takes, once this process has written or read it.
	room map[uint64]int64
}

// OpenTables opens or creates the tables in dir.
func OpenTables(fs vfs.FS, dir string) (*Tables, error) {
	if err := durable.MakeDir(fs, dir); err != nil {
		return nil, err
	}
	names, err := fs.List(dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	t := &Tables{fs: fs, dir: dir, held: map[uint64]bool{}, room: map[uint64]int64{}}
	for _, name := range names {
		if epoch, err := strconv.ParseUint(name, 10, 64); err == nil {
			t.held[epoch] = false
		} else if strings.HasSuffix(name, durable.TempSuffix) {
			if err := fs.Remove(fs.PathJoin(dir, name)); err != nil {
				return nil, err
			}
		}
	}
	// The last process may have ended between a file's rename and the sync of that.
	return t, errors.Join(t.checkVersion(), durable.SyncDir(fs, dir))
}

// checkVersion looks at the newest table that is intact.
func (t *Tables) checkVersion() error {
	for _, epoch := range slices.Backward(slices.Sorted(maps.Keys(t.held))) {
		file, _ := durable.ReadFile(t.fs, t.path(epoch)) // A bad sector must not stop the start.
		if _, _, err := frame.Cut(file); err == nil {
			return checkVersion(file, tableVersion)
		}
	}
	return nil
}

func (t *Tables) path(epoch uint64) string {
	return t.fs.PathJoin(t.dir, strconv.FormatUint(epoch, 10))
}

func (t *Tables) has(epoch uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.held[epoch]
}

// Put durably stores the shards of s, unless its epoch is held already.
func (t *Tables) Put(s *ledger.State) error {
	if t.Check(s.Epoch) == nil {
		return nil
	}
	rows, full := table{Epoch: s.Epoch}, fullBefore(s.Epoch)
	for _, shard := range s.Shards {
		if shard != nil && (s.Epoch == full || shard.ChangedEpoch > full) {
			rows.Shards = append(rows.Shards, shard)
		}
	}
	t.encoded = frame.Append(t.encoded[:0], &rows)
	return t.write(s.Epoch, t.encoded)
}

// PutFile stores what another sealer's File returned. If that is damaged, the
// error is ErrMissing.
func (t *Tables) PutFile(epoch uint64, file []byte) error {
	if _, err := parseTable(epoch, file); err != nil {
		return err
	}
	return t.write(epoch, slices.Clone(file))
}

func (t *Tables) write(epoch uint64, file []byte) error {
	if err := durable.WriteFile(t.fs, t.path(epoch), file); err != nil {
		return err
	}
	t.mu.Lock()
	t.held[epoch], t.room[epoch] = true, durable.RoomFor(int64(len(file)))
	t.mu.Unlock()
	return nil
}

// Check reads an epoch's file, and returns nil if it is intact.
func (t *Tables) Check(epoch uint64) error {
	_, err := t.File(epoch)
	return err
}

// File returns an epoch's file, for another sealer.
func (t *Tables) File(epoch uint64) ([]byte, error) {
	file, _, err := t.read(epoch, false)
	return file, err
}

// read tries the disk whatever it gave before, since an error may have passed.
// Without all it leaves out the shards, which are slow to decode.
func (t *Tables) read(epoch uint64, all bool) (file []byte, rows *table, err error) {
	t.mu.Lock()
	_, exists := t.held[epoch]
	t.mu.Unlock()
	if !exists {
		return nil, nil, ErrMissing
	}
	switch file, err = durable.ReadFile(t.fs, t.path(epoch)); {
	case errors.Is(err, fs.ErrNotExist):
		err = ErrMissing
	case err != nil:
		err = fmt.Errorf("%w: %w", ErrUnread, err)
	case all:
		rows, err = parseTable(epoch, file)
	default:
		err = checkTable(epoch, file)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, exists = t.held[epoch]; exists {
		t.held[epoch], t.room[epoch] = err == nil, durable.RoomFor(int64(len(file)))
	}
	return file, rows, err
}

// Get returns the shards of an epoch by number, of which there are count, and their index in runs of runShards.
func (t *Tables) Get(epoch uint64, count, runShards int) ([]*ledger.Shard, *Index, error) {
	shards, index := make([]*ledger.Shard, count), &Index{runShards: runShards}
	for _, e := range slices.Compact([]uint64{fullBefore(epoch), epoch}) {
		file, rows, err := t.read(e, true)
		if err != nil {
			return nil, nil, err
		}
		for _, s := range rows.Shards {
			if int64(s.Shard) >= int64(count) {
				return nil, nil, fmt.Errorf("%w: the table of epoch %d is another registry's", ErrMissing, e)
			}
			// Otherwise one row would keep its whole file in memory.
			s.Lo, s.Hi, s.Commit = bytes.Clone(s.Lo), bytes.Clone(s.Hi), bytes.Clone(s.Commit)
			shards[s.Shard] = s
		}
		index.add(file, rows, count)
	}
	return shards, index, nil
}

// Wanted returns the epochs whose files the provable epochs of s are read from,
// in ascending order.
func Wanted(s *ledger.State) []uint64 {
	var epochs []uint64
	for _, pin := range s.Pins {
		epochs = append(epochs, pin, fullBefore(pin))
	}
	oldest := s.WindowStart()
	epochs = append(epochs, fullBefore(oldest))
	for e := oldest; e <= s.Epoch; e++ {
		epochs = append(epochs, e)
	}
	slices.Sort(epochs)
	return slices.Compact(epochs)
}

// IsSpent reports whether an epoch's file is needed neither for a window nor for any later one.
func IsSpent(epoch uint64, w wire.Window) bool {
	needs := func(provable uint64) bool { return epoch == provable || epoch == fullBefore(provable) }
	return epoch < w.First && !needs(w.First) && !slices.ContainsFunc(w.Pins, needs)
}

// RemoveSpent removes those files from tables that are not open.
func RemoveSpent(disk vfs.FS, dir string, w wire.Window) error {
	names, err := disk.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if epoch, misnamed := strconv.ParseUint(name, 10, 64); misnamed == nil && IsSpent(epoch, w) {
			err = errors.Join(err, disk.Remove(disk.PathJoin(dir, name)))
		}
	}
	return err
}

// Missing returns the files that s needs and that are not known to be intact, oldest first.
func (t *Tables) Missing(s *ledger.State) []uint64 { return slices.DeleteFunc(Wanted(s), t.has) }

// HeldBytes returns the room that is taken by the files which s needs only because of its hold.
func (t *Tables) HeldBytes(s *ledger.State) (sizeBytes int64) {
	now, then := Wanted(s), Wanted(s.Unheld())
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, epoch := range now {
		if _, stays := slices.BinarySearch(then, epoch); !stays {
			sizeBytes += t.room[epoch]
		}
	}
	return sizeBytes
}

// Prune removes the files before the epoch of s that it does not need.
func (t *Tables) Prune(s *ledger.State) error {
	keep := Wanted(s)
	t.mu.Lock()
	all := slices.Sorted(maps.Keys(t.held))
	t.mu.Unlock()
	for _, epoch := range all {
		if _, kept := slices.BinarySearch(keep, epoch); kept || epoch > s.Epoch {
			continue
		}
		t.mu.Lock()
		delete(t.held, epoch)
		delete(t.room, epoch)
		t.mu.Unlock()
		if err := t.fs.Remove(t.path(epoch)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
