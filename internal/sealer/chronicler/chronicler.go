// Package chronicler keeps a sealer's chronicle whole. It writes each epoch, compacts the log behind that, checks
// what is stored again and again, and fetches from the other sealers what is missing. Package chronicle has the files.
package chronicler

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/chronicle"
	"github.com/shardroot/shardroot/internal/sealer/ledger"
	"github.com/shardroot/shardroot/internal/sealer/signing"
	"github.com/shardroot/shardroot/internal/sys/assert"
	"github.com/shardroot/shardroot/internal/sys/machine"
	"github.com/shardroot/shardroot/verify"
)

const (
	// maxUnchronicled bounds the epochs that wait for the disk. The backfill
	// fetches any that are dropped.
	maxUnchronicled = 1024
	// maxWait is how long one write of the chronicle may take.
	maxWait = 10 * time.Second
)

// A Log is the sealers' log, as *consensus.Replica documents it.
type Log interface {
	Applied() uint64
	WantsSnapshot() bool
	Compact(index uint64, snapshot []byte)
}

// A Chronicler belongs to the sealer's loop, but for Roots, Tables and the answers to other sealers.
type Chronicler struct {
	env    machine.Env
	self   wire.Peer
	signer signing.Signer
	roots  *chronicle.Roots
	tables *chronicle.Tables
	window wire.Window // that Open was given

	newest        *ledger.State // that was sealed
	unchronicled  []*ledger.State
	signedTallies []*signing.Tally
	chronicled    *ledger.State // the newest epoch that was written
	chronicledEnd atomic.Uint64 // the epoch after that, for the answers
	// From followedFrom on, this boot has chronicled each epoch as it was sealed.
	// Only the backfill can tell whether the earlier ones are there.
	followedFrom, lastQueued uint64

	writing      bool
	writingSince time.Duration

	backfilling
}

// New returns a Chronicler whose files are not yet open.
func New(env machine.Env, self wire.Peer, signer signing.Signer) *Chronicler {
	c := &Chronicler{env: env, self: self, signer: signer}
	c.survey.gaps = map[uint64]gap{}
	return c
}

// IsForeign reports whether a sealer's folder has the roots of another registry. It writes nothing.
func IsForeign(fs vfs.FS, dir string, key *verify.RegistryKey) bool {
	return chronicle.IsForeign(fs, fs.PathJoin(dir, "roots"), key)
}

// OpenRoots opens the root log in a sealer's folder, for a restore to fill before the first start.
func OpenRoots(fs vfs.FS, dir string, key *verify.RegistryKey) (*chronicle.Roots, error) {
	return chronicle.OpenRoots(fs, fs.PathJoin(dir, "roots"), func() *verify.RegistryKey { return key })
}

// MakeRoom deletes the tables that a window does not need, from the folder of a sealer that is not running. That takes no room.
func MakeRoom(fs vfs.FS, dir string, key *verify.RegistryKey, w wire.Window) error {
	if IsForeign(fs, dir, key) {
		return nil
	}
	return chronicle.RemoveSpent(fs, fs.PathJoin(dir, "tables"), w)
}

// Open opens the chronicle in a sealer's folder, and may write to it. It blocks.
// The tables that w does not need are not stored, or an old log would fill the disk with them again.
func (c *Chronicler) Open(fs vfs.FS, dir string, w wire.Window) (err error) {
	c.window = w
	if c.tables, err = chronicle.OpenTables(fs, fs.PathJoin(dir, "tables")); err == nil {
		c.roots, err = chronicle.OpenRoots(fs, fs.PathJoin(dir, "roots"), c.signer.Key)
	}
	return err
}

// Close releases whatever Open has opened.
func (c *Chronicler) Close() error {
	if c.roots == nil {
		return nil
	}
	return c.roots.Close()
}

// Roots returns the stored roots, for reading.
func (c *Chronicler) Roots() *chronicle.Roots { return c.roots }

// Tables returns the stored shard tables, for reading.
func (c *Chronicler) Tables() *chronicle.Tables { return c.tables }

// Sealed queues the newest epoch. A sealer that is not yet current is replaying its log.
func (c *Chronicler) Sealed(state *ledger.State, current bool) {
	if !current || state.Epoch > c.lastQueued+1 {
		c.followedFrom = state.Epoch
	}
	if len(c.unchronicled) == maxUnchronicled {
		c.unchronicled = c.unchronicled[1:]
		c.followedFrom = max(c.followedFrom, c.unchronicled[0].Epoch)
	}
	c.unchronicled, c.lastQueued, c.newest = append(c.unchronicled, state), state.Epoch, state
}

// Signed queues a majority's signatures.
func (c *Chronicler) Signed(t *signing.Tally) { c.signedTallies = append(c.signedTallies, t) }

// Write writes what waits, and syncs what a round of backfill has written.
// l is what the log has applied. While notifying, it lets the notices of a new epoch go first.
func (c *Chronicler) Write(log Log, l *ledger.Ledger, notifying bool) {
	if c.writing || len(c.unchronicled)+len(c.signedTallies) == 0 && c.unsynced == nil || notifying && len(c.unchronicled) <= 1 {
		return
	}
	states, tallies, found := c.unchronicled, c.signedTallies, c.unsynced
	c.unchronicled, c.signedTallies, c.unsynced, c.writing, c.writingSince = nil, nil, nil, true, c.env.Now()
	var compacted *ledger.State
	if log.WantsSnapshot() {
		compacted = l.Freeze()
	}
	index, newest := log.Applied(), c.newest
	var snapshot []byte
	var err error
	c.env.Go(machine.Urgent, func() {
		err = c.store(states, tallies, newest)
		if err == nil && (compacted != nil || found != nil) {
			// Until this sync, a crash is mended by applying the log again, and by the backfill.
			err = c.roots.Sync()
		}
		if err == nil && found != nil {
			c.roots.Settle()
		}
		if compacted != nil {
			snapshot = codec.Append(nil, compacted)
		}
	}, func() {
		if err != nil {
			c.env.Fail(fmt.Errorf("sealer chronicle: %w", err)) // R13
			return
		}
		assert.That(c.writing, "one write of the chronicle runs at a time")
		c.chronicledEnd.Store(newest.Epoch + 1)
		if c.writing, c.chronicled = false, newest; found != nil {
			c.takeStock(found)
		}
		if snapshot != nil {
			log.Compact(index, snapshot)
		}
	})
}

func (c *Chronicler) store(states []*ledger.State, tallies []*signing.Tally, newest *ledger.State) error {
	for _, state := range states {
		if err := c.roots.Put(&state.Head); err != nil {
			return err
		}
	}
	for _, t := range tallies {
		if err := c.roots.PutSignatures(t.Epoch(), t.Signatures()); err != nil {
			return err
		}
	}
	for _, state := range states {
		if chronicle.IsSpent(state.Epoch, c.window) {
			continue
		} else if err := c.tables.Put(state); err != nil {
			return err
		}
	}
	return c.tables.Prune(newest)
}

// Lack returns what keeps the chronicle from standing in for another sealer's.
func (c *Chronicler) Lack() wire.Lack {
	switch {
	case c.writing && c.env.Now()-c.writingSince > maxWait:
		return wire.Lack{What: "its disk does not finish writing old roots"}
	case !c.stock.surveyed || c.stock.end < c.followedFrom:
		return wire.Lack{What: "it is still checking or fetching old roots"}
	}
	return c.stock.lack
}

// Lost returns how many old roots and shard tables no sealer has.
func (c *Chronicler) Lost() int { return c.stock.lost }

// HasThrough reports whether the chronicle has been found to have all that is not lost, up to an epoch.
func (c *Chronicler) HasThrough(epoch uint64) bool {
	return c.stock.surveyed && c.stock.end > epoch && c.stock.lack.What == ""
}

// AnswerTable answers another sealer's request.
func (c *Chronicler) AnswerTable(r *wire.TableRequest) (wire.Message, error) {
	if r.Epoch >= c.chronicledEnd.Load() {
		return nil, wire.Failf(wire.TooNew, "%v has not chronicled epoch %d", c.self, r.Epoch)
	}
	file, err := c.tables.File(r.Epoch)
	return &wire.TableReply{File: file}, err
}
