package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/node/repair"
	"github.com/shardroot/shardroot/internal/node/replica"
	"github.com/shardroot/shardroot/verify"
)

// A part that did not help is read again when it changes, or after spareRetry.
const spareRetry = time.Minute

// Spares offers a node the parts in a folder, as one more peer to repair from.
// Like a peer they are not trusted, so they can bring back only the state that
// is sealed (R11). It is safe for concurrent use.
type Spares struct {
	Dir         string // need not exist
	Params      scheme.Params
	PageRecords int // as in wire.Settings
	Log         *slog.Logger

	failed sync.Map // shard number to failure
}

type failure struct {
	stamp string // tells whether the file has changed
	at    time.Time
}

// Repair calls run with a stand-in for a peer, if a part has the shard's keys. It
// reports whether run succeeded.
func (s *Spares) Repair(state *wire.ShardState, run func(repair.Call) error) bool {
	path, try, what := partPath(s.Dir, state.Shard), s.try, "exported part"
	if base := filepath.Join(s.Dir, BaseName(state.Shard)); state.Cut == wire.RestoredPosition(state.CutEpoch, state.Shard) {
		if _, err := os.Lstat(base); err == nil {
			path, what = base, "base file"
			try = func(_ *wire.ShardState, run func(repair.Call) error) error { return repairFromBase(base, run) }
		}
	}
	// Without a part of its own, a shard is worth another try when the folder changes.
	seen, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		if seen, err = os.Stat(s.Dir); errors.Is(err, fs.ErrNotExist) {
			if _, err := os.Lstat(s.Dir); err != nil {
				return false
			}
		}
	}
	stamp := fmt.Sprint(err)
	if err == nil {
		stamp = fmt.Sprint(seen.Size(), seen.ModTime(), seen.Mode())
	}
	if known, ok := s.failed.Load(state.Shard); ok && known.(failure).stamp == stamp && time.Since(known.(failure).at) < spareRetry {
		return false
	}
	if err == nil {
		err = try(state, run)
	}
	if err == nil {
		s.Log.Info("brought a shard back from its "+what, "shard", state.Shard)
		return true
	}
	s.failed.Store(state.Shard, failure{stamp, time.Now()})
	// An operator gives up the registry on the first of these, so nothing but the part's own bytes may cause it.
	message := "the " + what + " could not be read or stored, and will be tried again"
	if errors.Is(err, replica.ErrDiverged) || errors.Is(err, verify.ErrInvalid) {
		message = "the " + what + " is damaged, or is not the shard as it was last sealed"
	} else if errors.Is(err, errNoPart) {
		message = "no exported part has the shard's keys"
	}
	s.Log.Warn(message, "shard", state.Shard, "folder", s.Dir, "error", err)
	return false
}

// try offers each way in which the shard's pages may have come from those of the parts, until one is the sealed one.
func (s *Spares) try(state *wire.ShardState, run func(repair.Call) error) error {
	parts, err := newPartReader(s.Dir, state.Shard, s.Params.Shape)
	if err != nil {
		return err
	}
	var tried []layout
	var failure error
	for l, err := range (&retracer{parts, s.Params.Slots(), s.PageRecords}).layouts(state) {
		if err == nil {
			if slices.ContainsFunc(tried, l.equal) {
				continue
			}
			tried = append(tried, l)
			if err = s.offer(parts, state.Shard, l, run); !errors.Is(err, replica.ErrDiverged) {
				return err
			}
		}
		// A layout that could not be made may have been the right one.
		if failure == nil || errors.Is(failure, replica.ErrDiverged) {
			failure = err
		}
	}
	return failure
}

// offer runs a repair from a stand-in for a peer that has the parts' records in the given pages.
func (s *Spares) offer(parts *partReader, shard uint32, l layout, run func(repair.Call) error) error {
	pages := slices.Clone(l.pages)
	for i := range pages {
		p := &pages[i]
		records, err := l.records(parts, i)
		if err != nil {
			return err
		}
		p.Digest = page.Digest(s.Params, shard, p.Slot, &page.Page{Lo: p.Lo, Hi: l.end(i), Records: records})
	}
	return run(func(m wire.Message) (wire.Message, error) {
		switch request := m.(*wire.RepairRequest); request.Part {
		case wire.PagesPart:
			return &wire.RepairPages{Pages: pages}, nil
		case wire.RecordsPart:
			records, err := l.records(parts, int(request.Pages[0]))
			return &wire.RepairRecords{Pages: [][]page.Record{records}}, err
		case wire.ChangesPart:
			// A part knows of no changes. A replica that is behind then asks for the pages that differ.
			return repair.NoChanges(), nil
		default:
			return parts.values(request.Records)
		}
	})
}
