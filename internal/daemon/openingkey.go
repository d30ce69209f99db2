package daemon

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/registry"
	"github.com/shardroot/shardroot/internal/setup"
	"github.com/shardroot/shardroot/internal/wait"
	"github.com/shardroot/shardroot/internal/wire"
)

const (
	// maxNodeSources bounds the nodes that are asked for a slice that no sealer gave.
	maxNodeSources = 32
	// avoidSilent is how long a peer that did not answer is asked last.
	avoidSilent     = 10 * time.Second
	fetchRetryDelay = 200 * time.Millisecond
	// waitLogInterval is how often a process says that it still waits for the key.
	waitLogInterval = 10 * time.Second
)

// An openingKey is one process's part of the opening key. It fetches what it
// lacks from peers, checked against the manifest, and serves what it has.
type openingKey struct {
	self   wire.Peer
	env    *env
	folder atomic.Pointer[setup.Folder]
	// These return the manifest's file, encoded once for all who ask.
	manifest, brief func() []byte

	mu             sync.Mutex
	sealers, nodes []wire.Peer
	silentSince    map[wire.Peer]time.Time
}

func newOpeningKey(self wire.Peer, e *env) *openingKey {
	k := &openingKey{self: self, env: e, silentSince: map[wire.Peer]time.Time{}}
	k.manifest = sync.OnceValue(func() []byte { return k.folder.Load().Manifest().Bytes() })
	k.brief = sync.OnceValue(func() []byte { return k.folder.Load().Manifest().Brief().Bytes() })
	return k
}

// open returns the key folder at dir. If the manifest there is missing or is
// not the one with the given hash, it waits until a peer supplies it.
func (k *openingKey) open(ctx context.Context, dir string, hash []byte) (*setup.Folder, error) {
	check := func(m *setup.Manifest, err error) (*setup.Manifest, error) {
		if err != nil {
			return nil, err
		}
		if got := m.Hash(); !bytes.Equal(got[:], hash) {
			return nil, errors.New("the manifest is another key's")
		}
		if k.self.IsSealer() && m.IsBrief() {
			return nil, setup.ErrBrief
		}
		return m, nil
	}
	manifest, err := check(setup.ReadManifest(vfs.Default, dir))
	if err != nil {
		err = k.retry(ctx, "the opening key's manifest", func() error {
			return k.ask(&wire.ManifestRequest{Brief: !k.self.IsSealer()}, func(data []byte) (err error) {
				manifest, err = check(setup.ParseManifest(data))
				return err
			})
		})
		if err == nil {
			err = registry.WriteManifest(dir, manifest)
		}
	}
	if err != nil {
		return nil, err
	}
	k.folder.Store(setup.NewFolder(vfs.Default, dir, manifest, k.fetch))
	return k.folder.Load(), nil
}

// complete fetches every slice that is missing, so that a sealer can supply any node.
func (k *openingKey) complete(ctx context.Context) {
	folder := k.folder.Load()
	for shard := range uint32(folder.Manifest().Params.Shards()) {
		if k.retry(ctx, "the opening key", func() error { _, err := folder.Slice(shard); return err }) != nil {
			return
		}
	}
	k.env.log.Info("holding the whole opening key")
}

// retry calls try until it succeeds or ctx ends.
func (k *openingKey) retry(ctx context.Context, what string, try func() error) error {
	for logged := time.Now(); ctx.Err() == nil; wait.For(ctx, fetchRetryDelay) {
		err := try()
		if err == nil {
			return nil
		}
		if time.Since(logged) > waitLogInterval {
			k.env.log.Warn("still waiting for "+what, "err", err)
			logged = time.Now()
		}
	}
	return ctx.Err()
}

func (k *openingKey) fetch(shard uint32, offset uint64) (piece []byte, err error) {
	err = k.ask(&wire.SliceRequest{Shard: shard, Offset: offset}, func(data []byte) error {
		piece = data
		return nil
	})
	return piece, err
}

// ask tries each source until accept takes one's reply.
func (k *openingKey) ask(request wire.Message, accept func(data []byte) error) error {
	err := errors.New("there is no peer to ask")
	for _, source := range k.sources() {
		var reply *wire.SliceReply
		if reply, err = wire.As[*wire.SliceReply](k.env.Call(source, request)); err == nil {
			if err = accept(reply.Data); err == nil {
				return nil
			}
		}
		if _, answered := errors.AsType[*wire.Failure](err); !answered {
			k.mu.Lock()
			k.silentSince[source] = time.Now()
			k.mu.Unlock()
		}
	}
	return fmt.Errorf("no peer supplied it; the last said: %w", err)
}

// sources returns the sealers, from one that depends on this process so that
// they share the work, and then the nodes that it shares shards with.
func (k *openingKey) sources() []wire.Peer {
	k.mu.Lock()
	defer k.mu.Unlock()
	first := k.self.Number() % max(len(k.sealers), 1)
	var good, silent []wire.Peer
	for _, p := range slices.Concat(k.sealers[first:], k.sealers[:first], k.nodes) {
		if time.Since(k.silentSince[p]) < avoidSilent {
			silent = append(silent, p)
		} else {
			good = append(good, p)
		}
	}
	return append(good, silent...)
}

func (k *openingKey) learn(peers []wire.PeerInfo) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, p := range peers {
		list := &k.nodes
		if p.ID.IsSealer() {
			list = &k.sealers
		} else if k.self.IsSealer() {
			continue
		}
		if p.ID != k.self && !slices.Contains(*list, p.ID) {
			*list = append(*list, p.ID)
		}
	}
	k.nodes = k.nodes[max(len(k.nodes)-maxNodeSources, 0):]
}

// answer serves a *wire.SliceRequest or a *wire.ManifestRequest.
func (k *openingKey) answer(request wire.Message) (wire.Message, error) {
	folder := k.folder.Load()
	if folder == nil {
		return nil, errStarting
	}
	slice, ok := request.(*wire.SliceRequest)
	if !ok {
		if m, _ := request.(*wire.ManifestRequest); m != nil && m.Brief {
			return &wire.SliceReply{Data: k.brief()}, nil
		}
		return &wire.SliceReply{Data: k.manifest()}, nil
	}
	piece, err := folder.Piece(slice.Shard, slice.Offset)
	if err != nil {
		return nil, &wire.Failure{Code: wire.NotHeld, Detail: err.Error()}
	}
	return &wire.SliceReply{Data: piece}, nil
}
