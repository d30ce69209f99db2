// Package keyshare spreads the opening key among processes. Each fetches what it
// lacks from peers, checks it against the manifest, and serves what it has.
//
// Three sealers keep each slice. One that lacks some of its share fetches them in
// the background, and ahead of that whatever a node asks it for. Of the nodes that
// hold a shard, one fetches its slice from a sealer and the others from that one,
// or through a tree if they are many.
// So each slice crosses each link about once, in whatever order machines start.
package keyshare

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
)

var errStarting = &wire.Failure{Code: wire.Unavailable, Detail: "the opening key's manifest has not come yet"}

// A Holder is one process's part of the opening key. It is safe for concurrent use.
type Holder struct {
	*Fetcher
	folder atomic.Pointer[setup.Folder]
	// These return the manifest's file, encoded once for all who ask.
	manifest, abridged func() []byte
	share              share
}

// NewHolder returns a Holder that has nothing until Open.
func NewHolder(self wire.Peer, call Call, log *slog.Logger) *Holder {
	h := &Holder{Fetcher: NewFetcher(self, call, log)}
	h.manifest = sync.OnceValue(func() []byte { return h.folder.Load().Manifest().Bytes() })
	h.abridged = sync.OnceValue(func() []byte { return h.folder.Load().Manifest().Abridged().Bytes() })
	return h
}

// Open returns the key folder at dir. If the manifest there is missing or is
// not the one with the given hash, it waits until a sealer supplies it.
func (h *Holder) Open(ctx context.Context, fs vfs.FS, dir string, hash []byte) (*setup.Folder, error) {
	check := func(m *setup.Manifest, err error) (*setup.Manifest, error) {
		if err != nil {
			return nil, err
		}
		if got := m.Hash(); !bytes.Equal(got[:], hash) {
			return nil, errors.New("the manifest is another key's")
		}
		if h.self.IsSealer() && m.IsAbridged() {
			return nil, setup.ErrAbridged
		}
		return m, nil
	}
	manifest, err := check(setup.ReadManifest(fs, dir))
	if errors.Is(err, codec.ErrVersion) {
		return nil, fmt.Errorf("run the release that wrote it: %w", err)
	} else if err != nil {
		err = h.Manifest(ctx, func(data []byte) (err error) {
			manifest, err = check(setup.ParseManifest(data))
			return err
		})
		if err == nil {
			err = setup.WriteManifest(fs, dir, manifest)
		}
	}
	if err != nil {
		return nil, err
	}
	h.folder.Store(setup.NewFolder(fs, dir, manifest, h.Piece))
	return h.folder.Load(), nil
}

// Answer serves a *wire.SliceRequest or a *wire.ManifestRequest.
func (h *Holder) Answer(from wire.Peer, request wire.Message) (wire.Message, error) {
	folder := h.folder.Load()
	if folder == nil {
		return nil, errStarting
	}
	slice, ok := request.(*wire.SliceRequest)
	if !ok {
		if m, _ := request.(*wire.ManifestRequest); m != nil && m.Abridged {
			return &wire.SliceReply{Data: h.abridged()}, nil
		}
		return &wire.SliceReply{Data: h.manifest()}, nil
	}
	piece, err := folder.Piece(slice.Shard, slice.Offset)
	if err != nil && h.supplies(from, slice.Shard) {
		if err = folder.Ensure(slice.Shard); err == nil {
			piece, err = folder.Piece(slice.Shard, slice.Offset)
		}
	}
	switch {
	case isBusy(err):
		return nil, err
	case errors.Is(err, setup.ErrNotHeld):
		return nil, &wire.Failure{Code: wire.NotHeld, Detail: err.Error()}
	case err != nil:
		return nil, &wire.Failure{Code: wire.Unavailable, Detail: err.Error()}
	}
	return &wire.SliceReply{Data: piece}, nil
}
