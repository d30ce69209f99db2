package objects

import (
	"context"
	"fmt"
	"io/fs"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// This file keeps the newest charter that an archive has had.

func charterFile(signed *wire.SignedCharter) codec.Walker {
	return codec.Func(func(c *codec.C) {
		c.Magic("shardroot charter 1\n")
		signed.Walk(c)
	})
}

// charters returns their paths, the oldest first.
func (s *Shelf) charters(ctx context.Context) (paths []string, _ error) {
	entries, err := s.Home().List(ctx, s.prefix+"/"+registryFolder)
	for _, e := range entries {
		if Label(e.Name) != "" {
			paths = append(paths, s.prefix+"/"+registryFolder+"/"+e.Name)
		}
	}
	slices.Sort(paths)
	return paths, err
}

// Charter returns the newest, if most sealers have signed it. The error wraps fs.ErrNotExist if there is none.
func (s *Shelf) Charter(ctx context.Context, key *verify.RegistryKey) (*wire.SignedCharter, error) {
	paths, err := s.charters(ctx)
	if err != nil {
		return nil, err
	} else if len(paths) == 0 {
		return nil, fmt.Errorf("%v/%s has no charter: %w", s.Home(), s.prefix, fs.ErrNotExist)
	}
	path, signed := paths[len(paths)-1], new(wire.SignedCharter)
	data, err := Read(ctx, s.Home(), path)
	if err != nil {
		return nil, err
	}
	if err = codec.Decode(data, charterFile(signed)); err == nil {
		_, err = signed.Check(key)
	}
	if err != nil {
		return nil, fmt.Errorf("%v/%s: %w: %w", s.Home(), path, ErrDamaged, err)
	}
	return signed, nil
}

// PutCharter stores one, and then deletes the others.
func (s *Shelf) PutCharter(ctx context.Context, signed *wire.SignedCharter) error {
	data := codec.Append(nil, charterFile(signed))
	path := s.prefix + "/" + registryFolder + "/" + Named(fmt.Sprintf("%016d", signed.Epoch), data)
	if err := Write(ctx, s.Home(), path, data); err != nil {
		return err
	}
	paths, err := s.charters(ctx)
	for _, other := range paths {
		if other != path && err == nil {
			err = s.Home().Delete(ctx, other)
		}
	}
	return err
}

// CharterEpochs is how often an archive stores the same charter again, signed for a later epoch.
const CharterEpochs = 30
