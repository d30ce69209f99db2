package logfile

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/shardroot/shardroot/internal/format/frame"
	"github.com/shardroot/shardroot/internal/sys/durable"
)

// blockBytes is the least that a disk misplaces.
const blockBytes = 4096

// ErrForeign refuses a log that another registry may still need.
var ErrForeign = errors.New("this is the log of another registry: mount this sealer's own volume there, or an empty one, or delete the file if that registry is gone")

// Checks tell a log that this process must leave alone. Each may be nil, and may run in a job.
type Checks struct {
	// Entry refuses an entry that this release cannot apply.
	Entry func(entry []byte) error
	// Foreign reports whether a snapshot is another registry's.
	Foreign func(snapshot []byte) bool
	// AmongForeign reports whether the files beside the log are another registry's.
	AmongForeign func() bool
}

// A Reading is as much of the log as one attempt could read.
type Reading struct {
	*Log
	// Flaw says why that is not the whole file. One that is missing, unreadable or damaged may be whole a moment
	// later, and may be the last copy. So it is read again until a group has given the sealer its log.
	Flaw error
	// Partial says that there is a flaw, or that an earlier release knew the log to have lost entries.
	Partial bool
	// Stranger is the path of a damaged file that does not show itself to be this registry's. See File.Spare.
	Stranger string
}

// Read changes nothing, and may run in a job. An error means that the file is not for this process to judge.
func (f *File) Read(checks Checks) (Reading, error) {
	path := f.path
	data, flaw := durable.ReadFile(f.disk, path)
	if errors.Is(flaw, fs.ErrNotExist) {
		path = f.firstPath
		data, flaw = durable.ReadFile(f.disk, path)
	}
	if flaw != nil && !errors.Is(flaw, fs.ErrNotExist) && !durable.IsUnreadable(flaw) {
		return Reading{}, flaw
	}
	l, learner, err := load(data)
	if err != nil && !errors.Is(err, frame.ErrBroken) {
		return Reading{}, fmt.Errorf("%s: %w", path, err)
	}
	// A reused disk that loses a write leaves what it had there before. Such a file breaks off, and a whole log does not.
	if _, snapshot := l.Snapshot(); checks.Foreign != nil && checks.Foreign(snapshot) {
		if err == nil && !breaksInFirstBlock(data) {
			return Reading{}, fmt.Errorf("%s: %w", path, ErrForeign)
		}
		l, err = new(Log), fmt.Errorf("%w: it starts as another registry's log", frame.ErrBroken)
	}
	var stranger string
	if l.Empty() && len(data) > 0 {
		if stranger = path; checks.AmongForeign != nil && checks.AmongForeign() {
			return Reading{}, fmt.Errorf("%s: %w", path, ErrForeign)
		}
	}
	if flaw == nil && err != nil {
		flaw = fmt.Errorf("%s: %w", path, err)
	}
	for index := l.first + 1; checks.Entry != nil && index <= l.Last(); index++ {
		if data := l.Entry(index); len(data) > 0 {
			if err := checks.Entry(data); err != nil {
				return Reading{}, fmt.Errorf("%s: entry %d: %w", path, index, err)
			}
		}
	}
	return Reading{l, flaw, flaw != nil || learner || l.Empty(), stranger}, nil
}

// breaksInFirstBlock reports whether a broken frame starts there. In a short log that looks like a torn end.
func breaksInFirstBlock(data []byte) bool {
	for rest := data; len(rest) > 0 && len(data)-len(rest) <= blockBytes; {
		var err error
		if _, rest, err = frame.Cut(rest); err != nil {
			return true
		}
	}
	return false
}
