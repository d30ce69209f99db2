package objects

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// This file keeps the newest charters that an archive has had.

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

func (s *Shelf) readCharter(ctx context.Context, path string) (*wire.SignedCharter, error) {
	data, err := Read(ctx, s.Home(), path)
	if err != nil {
		return nil, err
	}
	signed := new(wire.SignedCharter)
	if err := codec.Decode(data, charterFile(signed)); err != nil {
		return nil, fmt.Errorf("%v/%s: %w: %w", s.Home(), path, ErrDamaged, err)
	}
	return signed, nil
}

// A checkedCharter has been signed by most sealers. Its two lists only grow, whereas it may be newer than its epoch.
type checkedCharter struct {
	*wire.SignedCharter
	path                     string
	successions, revocations int
}

func checkCharter(signed *wire.SignedCharter, key *verify.RegistryKey) (*checkedCharter, error) {
	charter, err := signed.Check(key)
	if err == nil {
		key, err = verify.ParseRegistryKey(charter.RegistryKey)
	}
	if err != nil {
		return nil, err
	}
	return &checkedCharter{SignedCharter: signed, successions: len(key.Successions()), revocations: len(charter.Revoked)}, nil
}

func compareCharters(a, b *checkedCharter) int {
	return cmp.Or(cmp.Compare(a.successions, b.successions), cmp.Compare(a.revocations, b.revocations), cmp.Compare(a.Epoch, b.Epoch))
}

// soundCharter returns the newest that most sealers have signed, or nil. fault says why that is not the newest of all.
// known has some that need not be read again.
func (s *Shelf) soundCharter(ctx context.Context, key *verify.RegistryKey, known []*checkedCharter) (_ *checkedCharter, fault, _ error) {
	paths, err := s.charters(ctx)
	for left := paths; err == nil && len(left) > 0; {
		path := left[len(left)-1]
		left = left[:len(left)-1]
		if i := slices.IndexFunc(known, func(c *checkedCharter) bool { return c.path == path }); i >= 0 {
			return known[i], fault, nil
		}
		signed, failed := s.readCharter(ctx, path)
		if failed == nil {
			checked, err := checkCharter(signed, key)
			if err == nil {
				checked.path = path
				return checked, fault, nil
			}
			failed = fmt.Errorf("%v/%s: %w: %w", s.Home(), path, ErrDamaged, err)
		} else if !isLoss(failed, local) {
			return nil, nil, failed
		} else if errors.Is(failed, fs.ErrNotExist) { // Its archive may have replaced it since the listing.
			before := paths
			if paths, err = s.charters(ctx); !slices.Equal(paths, before) {
				left, fault = paths, nil
				continue
			}
		}
		fault = cmp.Or(fault, failed)
	}
	return nil, cmp.Or(fault, fmt.Errorf("%v/%s has no charter: %w", s.Home(), s.prefix, fs.ErrNotExist)), err
}

// Charter returns the newest, if most sealers have signed it. The error wraps fs.ErrNotExist if there is none.
func (s *Shelf) Charter(ctx context.Context, key *verify.RegistryKey) (*wire.SignedCharter, error) {
	checked, fault, err := s.soundCharter(ctx, key, nil)
	if err = cmp.Or(err, fault); err != nil {
		return nil, err
	}
	return checked.SignedCharter, nil
}

// keptCharters lets a reader who has listed the newest still read it after the next has been stored.
const keptCharters = 2

// PutCharter stores one, and then deletes all but the newest two with its text. It returns nil only if the newest has the same text.
func (s *Shelf) PutCharter(ctx context.Context, signed *wire.SignedCharter) error {
	data, ofEpoch := codec.Append(nil, charterFile(signed)), s.prefix+"/"+registryFolder+"/"+epochLabel(signed.Epoch)
	path := Named(ofEpoch, data)
	if err := Write(ctx, s.Home(), path, data); err != nil {
		return err
	}
	paths, err := s.charters(ctx)
	at, listed := slices.BinarySearch(paths, path)
	if err != nil {
		return err
	} else if !listed {
		return fmt.Errorf("%v %w as %s", s.Home(), ErrAltered, path)
	}
	needless := slices.Clone(paths[:max(0, at+1-keptCharters)])
	for _, other := range slices.Concat(paths[len(needless):at], paths[at+1:]) {
		// A reader goes by the names, so none that says something else may come after this one. Nor may
		// one stay before it: should this be lost, a recovery would take that, and revive whoever has been revoked since.
		switch kept, err := s.readCharter(ctx, other); {
		case isLoss(err, local):
			needless = append(needless, other)
		case err != nil:
			return err
		case bytes.Equal(kept.Text, signed.Text):
		case kept.Epoch <= signed.Epoch:
			needless = append(needless, other)
		default:
			return fmt.Errorf("%v/%s is another charter, and of a later epoch than %d", s.Home(), other, signed.Epoch)
		}
	}
	for _, other := range needless {
		if err := s.Home().Delete(ctx, other); err != nil {
			return err
		}
	}
	return nil
}

const (
	// CharterEpochs is how often an archive stores the same charter again, signed for a later epoch.
	CharterEpochs = 30
	// charterSlack is by how many epochs a charter may be older than the records that it is recovered with.
	charterSlack = 3 * CharterEpochs
)
