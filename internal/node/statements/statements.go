// Package statements holds the newest statement on a node or an archive, with its annex (S5).
//
// A node gets each statement in a notice, and fetches the annex only when that has changed. So for a moment the
// newest statement may lack its annex. Whoever needs both then gets the statement before.
package statements

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/verify"
)

// FileName is that of the file in a Holder's folder.
const FileName = "statement"

const fileVersion = 1

// A Held is a statement as it came, and as it parses. It does not change. No signature of it need have been checked.
type Held struct {
	*verify.SignedStatement
	Signed []byte
	// Lists is nil if the annex is not at hand, and AnnexBytes is its encoding.
	Lists      *verify.Annex
	AnnexBytes []byte
}

// A Holder may be used from anywhere. Its zero value holds nothing, and stores nothing.
type Holder struct {
	fs  vfs.FS
	dir string

	mu              sync.Mutex
	newest, annexed *Held
	changed         chan struct{} // nil unless somebody waits
}

// New returns a Holder that stores into a folder, and goes by nothing that is there.
func New(disk vfs.FS, dir string) *Holder { return &Holder{fs: disk, dir: dir} }

// Open returns the Holder of a folder, and blocks. The next fetch replaces a file that cannot be read.
func Open(disk vfs.FS, dir string, log *slog.Logger) *Holder {
	h := New(disk, dir)
	var stored file
	data, err := durable.ReadFile(disk, disk.PathJoin(dir, FileName))
	if err == nil {
		_, err = frame.Next(data, &stored)
	}
	if err == nil {
		h.annexed, err = h.Join((*wire.Stated)(&stored))
	}
	if h.newest = h.annexed; err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("the stored statement cannot be read, and will be fetched again", "error", err.Error())
	}
	return h
}

// A file is a statement with its annex.
type file wire.Stated

// Walk implements codec.Walker.
func (f *file) Walk(c *codec.C) {
	c.Version(fileVersion)
	c.Bytes(&f.Statement)
	c.Bytes(&f.Annex)
}

// Newest returns the newest statement, or nil.
func (h *Holder) Newest() *Held {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.newest
}

// Annexed returns the newest statement whose annex is at hand, or nil.
func (h *Holder) Annexed() *Held {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.annexed
}

// Await returns what get does, once that has reached an epoch or ctx has ended. get is Newest or Annexed.
func (h *Holder) Await(ctx context.Context, get func(*Holder) *Held, epoch uint64) *Held {
	for {
		h.mu.Lock()
		if h.changed == nil {
			h.changed = make(chan struct{})
		}
		changed := h.changed
		h.mu.Unlock()
		if held := get(h); held != nil && held.Epoch >= epoch || ctx.Err() != nil {
			return held
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// Join parses a statement, and gives it the annex that came with it, or else the one at hand if that is its own.
func (h *Holder) Join(m *wire.Stated) (_ *Held, err error) {
	held := &Held{Signed: m.Statement}
	if held.SignedStatement, err = verify.ParseStatement(m.Statement); err != nil {
		return nil, err
	}
	if old := h.Annexed(); old != nil && old.Annex == held.Annex {
		held.Lists, held.AnnexBytes = old.Lists, old.AnnexBytes
	} else if held.AnnexBytes = m.Annex; m.Annex != nil {
		if held.Lists, err = held.CheckAnnex(m.Annex); err != nil {
			return nil, err
		}
	}
	return held, nil
}

// Take holds a statement, unless it is no news. It stores nothing.
func (h *Holder) Take(held *Held) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.newest == nil || held.Epoch >= h.newest.Epoch {
		h.newest = held
	}
	if held.Lists != nil && (h.annexed == nil || held.Epoch >= h.annexed.Epoch) {
		h.annexed = held
	}
	// The annex may have come with an earlier statement than the newest, and be that one's too.
	if a := h.annexed; a != nil && h.newest.Lists == nil && h.newest.Annex == a.Annex {
		h.newest = &Held{h.newest.SignedStatement, h.newest.Signed, a.Lists, a.AnnexBytes}
		h.annexed = h.newest
	}
	if h.changed != nil {
		close(h.changed)
		h.changed = nil
	}
}

// Store blocks until held, which has its annex, is what the next Open finds. Calls must not overlap.
func (h *Holder) Store(held *Held) error {
	if h.fs == nil {
		return nil
	}
	err := durable.MakeDir(h.fs, h.dir)
	if err == nil {
		err = durable.WriteFile(h.fs, h.fs.PathJoin(h.dir, FileName), frame.Append(nil, &file{Statement: held.Signed, Annex: held.AnnexBytes}))
	}
	if err != nil {
		return fmt.Errorf("store the statement of epoch %d: %w", held.Epoch, err)
	}
	return nil
}

// Request asks for the newest statement, and for its annex unless that is at hand.
func (h *Holder) Request() *wire.StatementRequest {
	if held := h.Annexed(); held != nil {
		return &wire.StatementRequest{Annex: held.Annex}
	}
	return new(wire.StatementRequest)
}

// Answer answers another process's Request.
func (h *Holder) Answer(r *wire.StatementRequest) (*wire.Stated, error) {
	held := h.Annexed()
	if held == nil {
		return nil, wire.Failf(wire.Unavailable, "no statement has come yet")
	} else if r.Annex == held.Annex {
		return &wire.Stated{Statement: held.Signed}, nil
	}
	return &wire.Stated{Statement: held.Signed, Annex: held.AnnexBytes}, nil
}
