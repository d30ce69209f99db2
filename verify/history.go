package verify

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/internal/sys/assert"
)

// ErrNoHistory means that a key is under none of the kept prefixes that the verifier was
// given. Its versions would prove nothing, since a publisher could have written them.
var ErrNoHistory = errors.New("the key's history is not kept")

// A KeptPrefix is one under which every change to a key leaves a version. Its fields are Prefix; From, the
// epoch since which that holds; and Era, the number of restores that its records have been through.
type KeptPrefix = kept.Prefix

// WithHistory returns a verifier that trusts these prefixes to be kept, as it trusts its registry key.
func (v *Verifier) WithHistory(prefixes []KeptPrefix) (*Verifier, error) {
	if err := kept.Prefixes(prefixes).Validate(); err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(prefixes, func(p KeptPrefix) bool { return p.From == 0 }); i >= 0 {
		return nil, fmt.Errorf("the prefix %.80q lacks the epoch from which it is kept", prefixes[i].Prefix)
	}
	return &Verifier{key: v.key, pairing: v.pairing, kept: slices.Clone(prefixes)}, nil
}

// WithKey returns v for a key that has followed more successions of the same registry.
func (v *Verifier) WithKey(key *RegistryKey) *Verifier {
	assert.That(key.params.ID == v.key.params.ID, "a verifier stays with its registry")
	return &Verifier{key: key, pairing: v.pairing, kept: v.kept}
}

// KeptPrefixOf returns the prefix under which a key has versions.
func (v *Verifier) KeptPrefixOf(key []byte) (KeptPrefix, error) {
	p := v.kept.Of(key)
	if p == nil {
		return KeptPrefix{}, fmt.Errorf(`%w: the config's "history" lists no prefix of %.80q`, ErrNoHistory, key)
	}
	return *p, kept.ValidateKey(key)
}

// A Version is what a key became in one epoch.
type Version struct {
	Epoch   uint64
	Value   []byte
	Deleted bool
	// Era is below the prefix's own if Epoch is that of an earlier registry, from which this one was restored.
	Era uint8
}

// VersionOf returns the version that a record under a kept prefix stands for, and its key.
func VersionOf(r *Record) (key []byte, _ Version, _ error) {
	key, stamp, ok := kept.Parse(r.Key)
	if !ok || stamp.Deleted && len(r.Value) > 0 {
		return nil, Version{}, invalid("the record %.80q lies among a key's versions, and is none", r.Key)
	} else if stamp.Deleted {
		return key, Version{Epoch: stamp.Epoch, Deleted: true, Era: stamp.Era}, nil
	}
	return key, Version{Epoch: stamp.Epoch, Value: r.Value, Era: stamp.Era}, nil
}

// VersionsSince returns the question for a key's versions, newest first, back to those of
// the epoch since. With 0 it asks for all, those of earlier eras too.
func VersionsSince(p KeptPrefix, key []byte, since uint64) Question {
	if since == 0 {
		return Question{Start: kept.Start(key), End: kept.End(key)}
	}
	return Question{Start: kept.Start(key), End: kept.UpTo(key, p.Era, since-1)}
}

// VersionAsOf returns the question for the version that a key had at an epoch, which is not before p.From.
// The answer holds only under the root of that epoch or a later one. It is empty if the key had never existed.
func VersionAsOf(p KeptPrefix, key []byte, epoch uint64) Question {
	return Question{Start: kept.UpTo(key, p.Era, epoch), End: kept.End(key), Limit: 1}
}

// A History is what a receipt shows of one key's versions.
type History struct {
	Key    []byte
	Prefix KeptPrefix
	// AsOf, unless nil, is the epoch of a VersionAsOf. Otherwise Since is that of a VersionsSince.
	AsOf     *uint64
	Since    uint64
	Versions []Version // newest first; with a limit, the Claim's Range says whether they are all
}

// HistoryOf returns what the checked answer to q shows of a key's versions, under the root of an epoch. It returns
// nil if q is another question, or if the prefix was not yet kept then, when anyone could write the likes of versions.
// It does so too if a hand-over may have undone the prefix's first epoch, or the one that q asks about.
func (v *Verifier) HistoryOf(q Question, answer *Range, epoch uint64) (*History, error) {
	key, among := kept.KeyOf(q.Start)
	p := v.kept.Of(key)
	if !among || p == nil || !v.key.Precedes(p.From, epoch) || q.KeysOnly || q.Descending || len(q.HideVersions) > 0 {
		return nil, nil
	}
	epochAt := func(bound []byte) uint64 {
		_, stamp, _ := kept.Parse(append(slices.Clip(bound), 0))
		return stamp.Epoch
	}
	asks := func(o Question) bool { return bytes.Equal(q.Start, o.Start) && bytes.Equal(q.End, o.End) }
	h := &History{Key: key, Prefix: *p}
	switch asOf, since := epochAt(q.Start), epochAt(q.End)+1; {
	case asks(VersionsSince(*p, key, 0)):
	case asks(VersionsSince(*p, key, since)) && since <= epoch:
		h.Since = since
	case asks(VersionAsOf(*p, key, asOf)) && q.Limit == 1 && p.From <= asOf && v.key.Precedes(asOf, epoch):
		h.AsOf = &asOf
	default:
		return nil, nil
	}
	for i := range answer.Records {
		_, version, err := VersionOf(&answer.Records[i])
		if err != nil {
			return nil, err
		}
		h.Versions = append(h.Versions, version)
	}
	return h, nil
}
