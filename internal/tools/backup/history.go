package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/verify"
)

// A Keeping closes a restored registry's prefixes to writes, calls prove with an epoch
// after which they cannot change, and has their history kept if that succeeds.
type Keeping func(ctx context.Context, prove func(epoch uint64) error) error

// History says what a Restore does about versions.
type History struct {
	Keep   Keeping       // nil if no prefix is to be kept
	Listed kept.Prefixes // in the trusted config of the exported registry
	// Complete says that no other prefix was kept, whatever the records look like.
	Complete bool
}

// ErrUnlisted means that an export seems to have the history of a prefix that was not named.
var ErrUnlisted = errors.New("the exported registry's config lists no prefix of that key")

// vet keeps a config that is out of date from making versions into records that any publisher can erase.
func (h History) vet(record []byte) error {
	const likelyEpochs = 1 << 32
	if key, stamp, ok := kept.Parse(record); ok && stamp.Epoch%verify.LogEpochs < likelyEpochs && stamp.Epoch < 1<<53 && !h.Complete && h.Listed.Of(key) == nil {
		return fmt.Errorf("the export has what looks like a version of %.80q, and %w", key, ErrUnlisted)
	}
	return nil
}

// KeptPrefixes brings those of a trusted config up to date from the charter, if there is one. The sealers have signed that, and the config may be older.
func (e *Export) KeptPrefixes(listed kept.Prefixes) (all kept.Prefixes) {
	if e.Charter == nil {
		return listed
	}
	for _, h := range e.Charter.Histories {
		if h.IsKept() {
			all = append(all, h.Prefix)
		}
	}
	for _, p := range listed {
		// One that began in a lost epoch is not kept, unless the base is lost too.
		if i := e.Charter.Histories.Index(p.Prefix); (i < 0 || !e.Charter.Histories[i].IsKept()) && e.verifier.Key().Precedes(p.From, e.Signed.Epoch) {
			all = append(all, p)
		}
	}
	slices.SortFunc(all, func(a, b kept.Prefix) int { return strings.Compare(a.Prefix, b.Prefix) })
	return all
}

// NextEra returns the prefixes whose history a restore of the spans must go on keeping, given
// those in the trusted config of the exported registry. The new one counts epochs from 0, in a new era.
func NextEra(e *Export, spans []Source, trusted kept.Prefixes) (next kept.Prefixes, _ error) {
	// The export's own list is not trusted, but without a prefix its versions would become anybody's records.
	var own client.Config
	if data, err := readFile(e.files(), ReaderFile); err == nil {
		own, _ = client.ParseConfig(data)
	}
	for _, p := range own.History {
		if p.From <= e.Signed.Epoch && !slices.Contains(trusted, p) {
			return nil, fmt.Errorf("%s has the history of %.80q, which the exported registry's config does not list: name a newer one",
				e.Dir, p.Prefix)
		}
	}
	for _, p := range trusted {
		predates := func(s Source) bool { return s.From.Signed.Epoch < p.From && p.Meets(s.Lo, s.Hi) }
		switch {
		case p.From > e.Signed.Epoch:
		case slices.ContainsFunc(spans, predates):
			return nil, fmt.Errorf("the earlier export is from before the history of %.80q began, and cannot fill a part of it", p.Prefix)
		case p.Era == math.MaxUint8:
			return nil, fmt.Errorf("the history of %.80q has been restored %d times, which is the most", p.Prefix, p.Era)
		default:
			next = append(next, kept.Prefix{Prefix: p.Prefix, Era: p.Era + 1})
		}
	}
	return next, nil
}
