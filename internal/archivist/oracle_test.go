package archivist

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/chronicle"
	"github.com/shardroot/shardroot/internal/tools/backup"
	"github.com/shardroot/shardroot/verify"
)

// This file judges a copy of a bucket: what was reported as backed up must be recoverable from it, whole.
// A recovery is too slow for each report and each deletion, so a model that shares no code with the survey
// looks at all of them. A real recovery judges each copy that the model doubts, and a sample of the others.

// charterEpochs is by how much the manual lets a charter be older than the records.
const charterEpochs = 90

// A claim is the most that has been reported of a place.
type claim struct {
	end         uint64
	revocations int
}

// A model reads copies of places. It is safe for concurrent use.
type model struct {
	slices int // of the opening key

	mu       sync.Mutex
	ranges   map[string]wire.KeyRange // by archive
	charters [][]byte                 // their texts, by the number of revocations
	// parts has the hash of each that was ever stored, and needs those of them that a segment names.
	parts map[string]bool
	needs map[string][]string
	// sound has the first byte of each copy of an object that has passed its hash.
	sound map[*byte]bool
}

// A picture is what the model sees in a copy.
type picture struct {
	// whole has the epochs that each archive's runs give.
	whole map[string]wire.EpochSet
	roots wire.EpochSet
	// These are of the newest charters. revocations is negative without one.
	charterEpoch uint64
	revocations  int
	hasKey       bool
}

func (m *model) isSound(name string, data []byte) bool {
	if len(data) > 0 && !m.sound[&data[0]] {
		m.sound[&data[0]] = objects.Named(objects.Label(path.Base(name)), data) == path.Base(name)
	}
	return len(data) > 0 && m.sound[&data[0]]
}

func (m *model) notePart(name string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.parts[path.Base(name)] = true
}

func (m *model) hasParts(all map[string][]byte, segment string) bool {
	needed, known := m.needs[path.Base(segment)]
	for part := range m.parts {
		if hash, _ := hex.DecodeString(part[strings.IndexByte(part, '-')+1:]); !known && bytes.Contains(all[segment], hash) {
			needed = append(needed, part)
		}
	}
	m.needs[path.Base(segment)] = needed
	return !slices.ContainsFunc(needed, func(part string) bool {
		name := path.Join(segment, "../../parts", part)
		return !m.isSound(name, all[name])
	})
}

func (m *model) look(all map[string][]byte) picture {
	m.mu.Lock()
	defer m.mu.Unlock()
	p, keyFiles := picture{whole: map[string]wire.EpochSet{}, revocations: -1}, 0
	type run struct{ archive, name string }
	stored, complete, charters := map[run][]wire.Epochs{}, map[run][]wire.Epochs{}, map[string]string{}
	for name, data := range all {
		if !m.isSound(name, data) {
			continue
		}
		at, numbers := strings.Split(name, "/"), numbersIn(path.Base(name))
		switch at[len(at)-2] {
		case "key":
			keyFiles++
		case "roots":
			p.roots = append(p.roots, wire.Epochs{First: numbers[0], End: numbers[1] + 1})
		case "registry":
			charters[at[2]] = max(charters[at[2]], name)
		case "segments":
			r, epochs := run{at[2], at[3]}, wire.Epochs{First: numbers[0], End: numbers[1] + 1}
			if p.roots = append(p.roots, epochs); !m.hasParts(all, name) {
				continue
			} else if stored[r] = append(stored[r], epochs); numbers[2] == 0 {
				complete[r] = append(complete[r], epochs)
			}
		}
	}
	for r := range stored {
		if unbroken := wire.SetOf(stored[r]...)[0]; unbroken.First == numbersIn(r.name)[0] {
			p.whole[r.archive] = wire.SetOf(append(wire.SetOf(complete[r]...).Within(unbroken), p.whole[r.archive]...)...)
		}
	}
	for _, name := range charters {
		p.charterEpoch = max(p.charterEpoch, numbersIn(path.Base(name))[0])
		p.revocations = max(p.revocations, slices.IndexFunc(m.charters, func(text []byte) bool { return bytes.Contains(all[name], text) }))
	}
	p.roots, p.hasKey = wire.SetOf(p.roots...), keyFiles == m.slices+1
	return p
}

func numbersIn(name string) (numbers []uint64) {
	for digits := range strings.SplitSeq(name, "-") {
		n, _ := strconv.ParseUint(digits, 10, 64)
		numbers = append(numbers, n)
	}
	return numbers
}

// records returns the epochs at which a picture has all of some keys.
func (m *model) records(p picture, keys wire.KeyRange) wire.EpochSet {
	m.mu.Lock()
	defer m.mu.Unlock()
	all, bounds := wire.EpochSet{{End: wire.NoEpoch}}, [][]byte{keys.Lo}
	for _, has := range m.ranges {
		bounds = append(bounds, has.Hi)
	}
	for _, key := range slices.DeleteFunc(bounds, func(key []byte) bool { return !keys.Has(key) }) {
		var some []wire.Epochs
		for archive, has := range m.ranges {
			if has.Has(key) {
				some = append(some, p.whole[archive]...)
			}
		}
		all = all.Among(wire.SetOf(some...))
	}
	return all
}

// othersMayGive reports whether a picture has runs of another archive with some of one's keys. One that is not listed counts with whole shards.
func (m *model) othersMayGive(p picture, s *subject, listed *wire.Archives) bool {
	for archive := range p.whole {
		at := slices.IndexFunc(listed.All, func(a wire.ArchiveInfo) bool { return a.ID.String() == archive })
		if archive != s.id.String() && (at < 0 || listed.All[at].Keys.Overlaps(s.keys.Lo, s.keys.Hi)) {
			return true
		}
	}
	return false
}

// bearsOut reports whether a picture has what was claimed.
func (m *model) bearsOut(p picture, c claim) bool {
	if !p.hasKey || p.revocations < c.revocations || !p.roots.Has(0) {
		return c.end == 0
	}
	return c.end == 0 || len(m.records(p, wire.KeyRange{}).Within(wire.Epochs{First: c.end - 1, End: min(p.roots[0].End, p.charterEpoch+charterEpochs+1)})) > 0
}

// recovers returns nil if a recovery from a place gives all that was claimed. That is the world's
// records at that epoch or a later one, every root up to there, the revocations and the opening key.
func (w *world) recovers(ctx context.Context, place string, c claim) error {
	base, err := w.recoversAt(ctx, place, nil, c)
	// The newest records may be ahead of what was reported, and lack a charter or some roots.
	for epoch := base; errors.Is(err, errNotWhole) && epoch >= c.end; {
		epoch--
		if _, earlier := w.recoversAt(ctx, place, &epoch, c); earlier == nil {
			return nil
		}
		epoch = min(epoch, c.end+8)
	}
	return err
}

var errNotWhole = errors.New("the base is not whole")

func (w *world) recoversAt(ctx context.Context, place string, epoch *uint64, c claim) (base uint64, _ error) {
	r, err := backup.OpenRecovery(ctx, w.Key, place)
	if err != nil {
		return 0, err
	}
	silent := func(int, int) {}
	if err := r.Replay(ctx, backup.Archived{Epoch: epoch, Replayed: silent, Warn: func(error) {}}); err != nil {
		return 0, err
	}
	defer r.Close()
	roots, err := chronicle.OpenRoots(vfs.NewMem(), "roots", func() *verify.RegistryKey { return w.Key })
	if err != nil {
		return 0, err
	}
	defer roots.Close()
	if err := r.WriteRoots(ctx, roots, silent); err != nil {
		return 0, err
	}
	plan, err := r.Plan(ctx)
	if err != nil {
		return 0, err
	}
	switch base = plan.Base; {
	case base+1 < c.end:
		return base, fmt.Errorf("the base is epoch %d", base)
	case r.Base.Signed.Root != w.Root(base) || plan.Records != len(w.states[base]):
		return base, fmt.Errorf("epoch %d has another root, or %d records and not %d", base, plan.Records, len(w.states[base]))
	case len(r.Charter.Revoked) < c.revocations:
		return base, fmt.Errorf("the charter has %d revocations", len(r.Charter.Revoked))
	case base > plan.RevokedBy+charterEpochs:
		return base, fmt.Errorf("%w: epoch %d has a charter of epoch %d", errNotWhole, base, plan.RevokedBy)
	case len(plan.Lacks) > 0:
		return base, fmt.Errorf("%w: %w", errNotWhole, errors.Join(plan.Lacks...))
	}
	for epoch := range base + 1 {
		if got, err := roots.Get(epoch); err != nil || verify.Root(got.Root) != w.Root(epoch) {
			return base, errors.Join(fmt.Errorf("the root of epoch %d is not back", epoch), err)
		}
	}
	if lacking, err := r.Base.CheckKey(ctx, silent); err != nil || lacking > 0 {
		return base, errors.Join(fmt.Errorf("the opening key lacks %d files", lacking), err)
	}
	return base, nil
}

// outline returns the names in a copy, without their hashes and the opening key.
func outline(all map[string][]byte) string {
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if !strings.Contains(name, "/key/") {
			lines = append(lines, shortName(name))
		}
	}
	return strings.Join(lines, "\n")
}

func shortName(name string) string {
	if objects.Label(path.Base(name)) != "" {
		name = name[:len(name)-58]
	}
	return strings.ReplaceAll(name, "000000000000", "")
}
