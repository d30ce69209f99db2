package watchlog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/sys/userfile"
)

// This file has the reasons for which a copy stops, and remembers each gap for the run that is to fill it.
//
// That run has a new state, and so a new feed. It is known only by its source, and by the epoch at which it begins.

// A GapError says that a run begins after changes which the copy may lack.
type GapError struct {
	Changed uint64 // the epoch of the last of those
	// End is the epoch before which all steps are in the copy, or zero if none is known to be.
	End uint64
	// Lost says that the copy had them, until a recovery of its own registry.
	Lost bool
}

func (e *GapError) Error() string {
	switch {
	case e.Lost && e.End == 0:
		return "the copy's registry was restored from a backup that may be older than this copy"
	case e.Lost:
		return fmt.Sprintf("the copy's registry was restored, and has LOST changes: only those up to epoch %d of the source are known to have stayed", e.End-1)
	case e.End == 0:
		return fmt.Sprintf("the watch has passed changes up to epoch %d, and nothing here shows that they were imported", e.Changed)
	}
	return fmt.Sprintf("the watch has passed changes up to epoch %d, and only those up to epoch %d are known to be imported", e.Changed, e.End-1)
}

// A WalkError says that a run with --catch-up was refused, since the copy needs a step to each epoch up to Until.
type WalkError struct{ Until uint64 }

func (e *WalkError) Error() string {
	return fmt.Sprintf("the copy may have changes up to epoch %d that this watch's state does not know of, and a net difference may not undo those", e.Until)
}

// An EarlyEndError says that a run was refused, since it would stop before Epoch, of which the copy may have changes.
type EarlyEndError struct{ Epoch uint64 }

func (e *EarlyEndError) Error() string {
	return fmt.Sprintf("the copy may have changes of epoch %d, which is after --until", e.Epoch)
}

// A NotEmptyError says that a copy which has stopped is being made anew, and still has Key. Gaps is the pattern of the files that remember the stop.
type NotEmptyError struct {
	Key  []byte
	Gaps string
}

func (e *NotEmptyError) Error() string {
	return fmt.Sprintf("an earlier copy of these keys has stopped, and its records are still there, such as %.80q. --initial would leave those that the source has deleted", e.Key)
}

// ErrPassedOver means that a run has passed over such epochs, so no step will name some keys that may be wrong.
var ErrPassedOver = errors.New("the watch has passed over epochs of which the copy may have some changes, and a net difference may not undo those")

// ErrCopyLost means that a recovery of the copy's registry has undone writes of a running reader. The next run goes on, or gets a GapError.
var ErrCopyLost = errors.New("the copy's registry was restored meanwhile, and has LOST changes that it had sealed")

// gapName names the file with the mark of a copy that has stopped with the steps before end. A pattern may stand for that.
func gapName(target, source string, end any) string {
	return fmt.Sprintf("%x-%v.gap", idOf(target+"\n"+source), end)
}

// gapsOf returns the names of a source's gaps.
func (c *Confirmer) gapsOf(source string) []string {
	if c.Folder == "" {
		return nil
	}
	names, _ := fs.Glob(os.DirFS(c.Folder), gapName(c.Target, source, "*")) // The pattern is sound.
	return names
}

// checkEmptied returns nil if a feed that begins with the records may be written. Those undo no put, so a copy that has
// stopped must have been emptied, as of one of its epochs. Its gaps are then forgotten.
func (c *Confirmer) checkEmptied(ctx context.Context, offer Offer, copyEpoch uint64) error {
	names := c.gapsOf(offer.Source)
	for i := 0; i < len(offer.Spans) && len(names) > 0; i++ {
		if key, err := c.Copy.FirstKey(ctx, offer.Spans[i], copyEpoch); err != nil {
			return err
		} else if key != nil {
			return &NotEmptyError{key, filepath.Join(c.Folder, gapName(c.Target, offer.Source, "*"))}
		}
	}
	for _, name := range names {
		_ = os.Remove(filepath.Join(c.Folder, name)) // One that stays costs a needless stop.
	}
	return nil
}

// markOfGap returns the mark with which a feed begins, at the epoch before beginEnd. It is zero unless a gap lies after that.
func (c *Confirmer) markOfGap(source string, beginEnd uint64) (m mark) {
	if beginEnd == 0 {
		return m
	}
	var nearest mark
	for _, name := range c.gapsOf(source) {
		data, _ := os.ReadFile(filepath.Join(c.Folder, name)) // One that cannot be read is no gap's.
		if g := parseMark(data); g.end >= beginEnd {
			if m.owedEnd = max(m.owedEnd, g.owedEnd); nearest.end == 0 || g.end < nearest.end {
				nearest = g
			}
		}
	}
	// The copy may be restored before the gap is filled, and then no longer has what the feed goes on from.
	if i := slices.IndexFunc(nearest.seals, func(s seal) bool { return s.end >= beginEnd }); i >= 0 {
		m.end, m.seals = beginEnd, append(nearest.seals[:i], seal{beginEnd, nearest.seals[i].copyEpoch})
	}
	return m
}

// noteGap remembers the mark of a copy that has stopped.
func (c *Confirmer) noteGap(source string, m mark) error {
	if c.Folder == "" {
		return nil
	} else if err := os.MkdirAll(c.Folder, 0o700); err != nil {
		return err
	}
	m.owedEnd = max(m.owedEnd, c.markOfGap(source, m.end).owedEnd)
	return userfile.Write(filepath.Join(c.Folder, gapName(c.Target, source, m.end)), codec.Append(nil, &m), 0o600)
}
