package node

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/store/disk"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/machine"
)

// This file is the node's part of R14. No client learns of an epoch until its root, or a later
// one, is on some node's disk, where sealers that have forgotten it will find it. That may be a
// peer's disk, so that a node whose own is slow, hung or full goes on serving.

const (
	keptVersion = 1
	// keptPadding follows a root that does not fit its file, so that later ones need no room.
	keptPadding = 16 << 10
	// maxKeepers bounds the readers that wait for the disk.
	maxKeepers = 16
)

type keptRoot struct {
	epoch      uint64 // zero if there is none
	signedRoot []byte
}

func (r *keptRoot) Walk(c *codec.C) {
	c.Version(keptVersion)
	codec.Uint(c, &r.epoch)
	c.Bytes(&r.signedRoot)
}

// A keeper writes the newest root to two files in turn, in place. A crash tears at most the
// one being written, whose epoch nobody has been shown. It is safe for concurrent use.
type keeper struct {
	fs  vfs.FS
	dir string
	// first is set if no process has started on this folder before.
	first bool

	// own is the newest epoch on this disk, and anywhere the newest known to be on any node's.
	own, anywhere atomic.Uint64
	waiting       atomic.Int32

	mu     sync.Locker
	epochs [2]uint64
	sizes  [2]int // zero for a file that must be made anew

	running bool // the loop has a job here
}

func (k *keeper) path(slot int) string { return k.fs.PathJoin(k.dir, fmt.Sprint("root.", slot)) }

// openFiles returns the newest root in dir.
func (k *keeper) openFiles(files vfs.FS, dir string, log *slog.Logger) (newest keptRoot, err error) {
	k.fs, k.dir, k.first, k.mu = files, dir, true, new(sync.Mutex)
	if s, ok := files.(disk.Scheduler); ok {
		k.mu = s.NewLock()
	}
	for slot := range k.epochs {
		root, err := k.readSlot(slot)
		if errors.Is(err, fs.ErrNotExist) {
			if err = k.writeSlot(slot, keptRoot{}); err == nil {
				continue
			}
		}
		if !errors.Is(err, errKeptSync) && (durable.IsUnreadable(err) || durable.IsFull(err)) {
			log.Warn("the node starts without one copy of its newest root", "error", err.Error())
		} else if err != nil {
			return newest, fmt.Errorf("%s: %w", k.path(slot), err)
		}
		if k.first, k.epochs[slot] = false, root.epoch; root.epoch > newest.epoch {
			newest = root
		}
	}
	k.own.Store(newest.epoch)
	k.anywhere.Store(newest.epoch)
	return newest, nil
}

func (k *keeper) readSlot(slot int) (root keptRoot, err error) {
	f, err := k.fs.Open(k.path(slot))
	if err != nil {
		return root, err
	}
	data, err := io.ReadAll(f)
	if err = errors.Join(err, f.Close()); err != nil {
		return root, err
	}
	k.sizes[slot] = len(data)
	rest, err := frame.Next(data, &root)
	if errors.Is(err, frame.ErrBroken) {
		return keptRoot{}, nil
	} else if err != nil {
		return keptRoot{}, err
	}
	// The process that wrote it may have been killed before its sync, or by the failure of that,
	// after which the bytes are readable and no later sync writes them.
	return root, k.overwrite(slot, bytes.Clone(data[:len(data)-len(rest)]))
}

func (k *keeper) writeSlot(slot int, root keptRoot) (err error) {
	data, fresh := frame.Append(nil, &root), k.sizes[slot] == 0
	if len(data) > k.sizes[slot] {
		data = append(data, make([]byte, keptPadding)...)
	}
	size := max(len(data), k.sizes[slot])
	if k.epochs[slot] = 0; fresh {
		// A device that fails a new file may have failed its sync.
		if err = durable.WriteFile(k.fs, k.path(slot), data); err != nil && !durable.IsFull(err) && !durable.IsShortage(err) {
			err = fmt.Errorf("%w: %w", errKeptSync, err)
		}
	} else {
		err = k.overwrite(slot, data)
	}
	if err == nil {
		k.epochs[slot], k.sizes[slot] = root.epoch, size
	} else if durable.IsUnreadable(err) {
		k.sizes[slot] = 0
	}
	return err
}

func (k *keeper) overwrite(slot int, data []byte) error {
	f, err := k.fs.OpenReadWrite(k.path(slot), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(data, 0); err == nil {
		if err = f.SyncData(); err != nil && !durable.IsFull(err) {
			err = fmt.Errorf("%w: %w", errKeptSync, err)
		}
	}
	return errors.Join(err, f.Close())
}

// errKeptSync is the one error of a keeper that ends the process (R13).
var errKeptSync = errors.New("sync the newest root")

// keep blocks until root, or a later one, is on the disk.
func (k *keeper) keep(root keptRoot) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if root.epoch <= k.own.Load() {
		return nil
	}
	older := 0
	if k.epochs[1] < k.epochs[0] {
		older = 1
	}
	if err := k.writeSlot(older, root); err != nil {
		return err
	}
	k.own.Store(root.epoch)
	k.learn(root.epoch)
	return nil
}

// learn notes that some node has kept an epoch, and reports whether that is news.
func (k *keeper) learn(epoch uint64) bool {
	for {
		if old := k.anywhere.Load(); epoch <= old || k.anywhere.CompareAndSwap(old, epoch) {
			return epoch > old
		}
	}
}

// openKept must follow the replay of the WAL, in which earlier releases kept the root.
func (n *Node) openKept() error {
	root, err := n.kept.openFiles(n.fs, n.dir, n.env.Log())
	n.session.witnessed(root)
	return err
}

// keepWitness starts to write the newest root, unless an earlier one is being written.
func (n *Node) keepWitness() {
	root := keptRoot{n.session.witnessEpoch, n.session.witness}
	if n.kept.running || root.epoch <= n.kept.own.Load() {
		return
	}
	var err error
	n.kept.running = true
	n.env.Go(machine.Urgent, func() { err = n.keep(root) }, func() {
		// After an error the next notice tries again.
		if n.kept.running = false; err == nil {
			n.keepWitness()
			n.keptMore()
		}
	})
}

func (n *Node) keep(root keptRoot) error {
	err := n.kept.keep(root)
	if errors.Is(err, errKeptSync) {
		n.env.Fail(err)
	} else if err != nil && !durable.IsFull(err) {
		n.env.Log().Warn("the newest root cannot be written", "error", err.Error())
	}
	return err
}

// keptMore starts what waited for a later root to be kept.
func (n *Node) keptMore() {
	n.readers.startPublishing()
	if n.session.tellKept {
		n.soon()
	}
}

// hearKept takes a peer's word that it has kept an epoch.
func (n *Node) hearKept(epoch uint64) {
	if n.kept.learn(min(epoch, n.epoch+1)) {
		n.keptMore()
	}
}

// askForReader is Ask for the read path, which may be given a root ahead of any notice.
func (n *Node) askForReader(request wire.Message) (wire.Message, error) {
	reply, err := n.Ask(request)
	asked, _ := request.(*wire.RootRequest)
	// The newest root, asked for by no number, only tells the node whether it is behind.
	if err != nil || asked == nil || asked.Epoch == wire.NoEpoch || asked.Epoch <= n.kept.anywhere.Load() {
		return reply, err
	}
	// A node without a root may have lost later ones than these sealers know, and its greeting must go on showing
	// that. So its first comes in a notice, which follows its registration and thus their roll call.
	if n.kept.own.Load() == 0 {
		return nil, wire.Failf(wire.Unavailable, "this node has yet to be given its first root")
	}
	got, err := wire.As[*wire.RootReply](reply, nil)
	if err != nil {
		return nil, err
	}
	signed, err := n.reads.RegistryKey().CheckSignedRoot(got.SignedRoot)
	if err != nil {
		return nil, err
	}
	defer n.kept.waiting.Add(-1)
	if n.kept.waiting.Add(1) > maxKeepers {
		return nil, wire.Failf(wire.Busy, "epoch %d is not yet on this node's disk", asked.Epoch)
	}
	root := keptRoot{signed.Epoch, bytes.Clone(got.SignedRoot)}
	if err := n.keep(root); err != nil {
		return nil, err
	}
	n.env.Post(func() {
		n.session.witnessed(root)
		n.keptMore()
	})
	return reply, nil
}
