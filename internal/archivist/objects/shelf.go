package objects

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
)

// requestsAtOnce hides a bucket's round trips, and bounds the objects in memory.
const requestsAtOnce = 4

var (
	// ErrDamaged means that an object's bytes are not those of its name.
	ErrDamaged = errors.New("the object is damaged")
	// ErrAltered means that one which has just been stored is so, or is missing.
	ErrAltered = errors.New("does not give back what it was given")
)

// A side is one of a shelf's two stores.
type side uint8

const (
	local side = iota
	remote
)

// A Shelf holds one archive's runs. It is safe for concurrent use.
type Shelf struct {
	stores  [2]bucket.Store
	log     uint64
	archive wire.Peer
	prefix  string

	// spoilt has each spoiltName, until that object is stored again or removed.
	spoilt    sync.Map
	surveying sync.Mutex
	surveyor  *surveyor
	doubted   atomic.Bool

	mu sync.Mutex
	// recent has the objects that were read last, the newest first.
	recent []*loading
}

// NewShelf returns an archive's. Its runs are written to a folder on its own disk. With
// a bucket that folder is only an outbox, and the bucket is their home. Either may be nil.
func NewShelf(folder, inBucket bucket.Store, log Log, archive wire.Peer) *Shelf {
	return &Shelf{stores: [...]bucket.Store{folder, inBucket}, log: log.Number, archive: archive, prefix: log.prefix() + "/" + archive.String()}
}

// Shelves returns those of all of a log's archives that have written to a store.
func Shelves(ctx context.Context, store bucket.Store, log Log) (map[wire.Peer]*Shelf, error) {
	entries, err := store.List(ctx, log.prefix())
	all := map[wire.Peer]*Shelf{}
	for _, e := range entries {
		if id, err := wire.ParsePeer(e.Name); err == nil && id.IsArchive() {
			all[id] = NewShelf(nil, store, log, id)
		}
	}
	return all, err
}

// A spoiltName is that of a segment at home which is damaged, or lacks a part.
type spoiltName struct {
	run string
	name
}

func (s *Shelf) isSpoilt(run string, n name) bool {
	_, is := s.spoilt.Load(spoiltName{run, n})
	return is
}

func (s *Shelf) home() side {
	if s.stores[remote] != nil {
		return remote
	}
	return local
}

// Home returns the store in which objects stay.
func (s *Shelf) Home() bucket.Store { return s.stores[s.home()] }

// HasBucket reports whether that is not the archive's own folder.
func (s *Shelf) HasBucket() bool { return s.home() == remote }

// Runs returns the names of the runs, in order. With an error it returns those of the store that answered.
func (s *Shelf) Runs(ctx context.Context) (names []string, failure error) {
	for _, store := range s.stores {
		if store == nil {
			continue
		}
		entries, err := store.List(ctx, s.prefix)
		failure = errors.Join(failure, err)
		for _, e := range entries {
			if _, _, ok := ParseRunName(e.Name); ok && e.IsFolder {
				names = append(names, e.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names), failure
}

// Read returns an object whose name ends with its hash.
func Read(ctx context.Context, store bucket.Store, path string) (data []byte, err error) {
	_, hash, _ := splitName(path)
	for range 2 { // It may have been damaged only on its way.
		if data, err = bucket.Get(ctx, store, path, maxObjectBytes); err == nil && sha256.Sum256(data) == hash {
			return data, nil
		} else if err != nil && !errors.Is(err, bucket.ErrTooLarge) {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%v/%s: %w", store, path, ErrDamaged)
}

// Write stores such an object, and reads it back.
func Write(ctx context.Context, store bucket.Store, path string, data []byte) error {
	if err := store.Put(ctx, path, bytes.NewReader(data)); err != nil {
		return err
	}
	_, err := Read(ctx, store, path)
	if errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%v %w as %s", store, ErrAltered, path)
	}
	return err
}

// inParallel calls work for each item, and stops at the first error.
func inParallel[T any](ctx context.Context, items []T, work func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce)
	for _, item := range items {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return work(ctx, item)
		})
	}
	return group.Wait()
}

// keptObjects lets the shards of one epoch, which are pulled side by side, share what is read.
const keptObjects = 4

type loading struct {
	name name
	get  func() (loaded, error)
}

// loaded is a part's bytes, or a segment.
type loaded struct {
	part   []byte
	epochs segment
}

// load returns what read does, unless that has been done lately.
func (s *Shelf) load(n name, read func() (loaded, error)) (loaded, error) {
	s.mu.Lock()
	l := &loading{n, sync.OnceValues(read)}
	if i := slices.IndexFunc(s.recent, func(l *loading) bool { return l.name == n }); i >= 0 {
		l = s.recent[i]
		s.recent = slices.Delete(s.recent, i, i+1)
	}
	s.recent = slices.Insert(s.recent[:min(len(s.recent), keptObjects-1)], 0, l)
	s.mu.Unlock()
	got, err := l.get()
	if err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.recent = slices.DeleteFunc(s.recent, func(other *loading) bool { return other == l })
	}
	return got, err
}
