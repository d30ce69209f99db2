// Package kept lays out the versions of the keys under a prefix whose history is kept (H2, H3).
//
// A version is an ordinary record, whose key is
//
//	key ‖ 0x00 ‖ ~u8(era) ‖ ~u64(epoch) ‖ kind
//
// The bits are inverted so that a key is followed by its newest version, and then by the older
// ones. A put has kind 0 and the key's new value, and a delete kind 1 and no value.
package kept

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/shardroot/shardroot/internal/crypto/page"
	"github.com/shardroot/shardroot/internal/format/codec"
)

const (
	// MaxPrefixes is low because every notice lists them.
	MaxPrefixes = 64
	// MaxKeyBytes leaves room for what a version adds to its key.
	MaxKeyBytes = page.MaxKeyBytes - SuffixBytes
	// SuffixBytes is what it adds.
	SuffixBytes = 1 + 1 + 8 + 1
)

// A Prefix is one under which every change to a key leaves a version.
type Prefix struct {
	Prefix string `json:"prefix"`
	// From is the epoch at which the prefix held nothing but what earlier eras left.
	From uint64 `json:"from_epoch"`
	// Era counts the restores that its records have been through. Each era counts epochs from 0.
	Era uint8 `json:"era,omitempty"`
}

// Walk implements codec.Walker.
func (p *Prefix) Walk(c *codec.C) {
	c.String(&p.Prefix)
	codec.Uint(c, &p.From)
	codec.Uint(c, &p.Era)
}

// Covers reports whether key starts with the prefix.
func (p *Prefix) Covers(key []byte) bool {
	return len(key) >= len(p.Prefix) && string(key[:len(p.Prefix)]) == p.Prefix
}

// Meets reports whether the prefix covers some key in [start, end). An empty end is no bound.
func (p *Prefix) Meets(start, end []byte) bool {
	return p.Covers(start) || string(start) < p.Prefix && page.Below([]byte(p.Prefix), end)
}

// Prefixes are those of one registry. None starts with another.
type Prefixes []Prefix

// Of returns the prefix that covers key, or nil.
func (ps Prefixes) Of(key []byte) *Prefix {
	for i := range ps {
		if ps[i].Covers(key) {
			return &ps[i]
		}
	}
	return nil
}

// HiddenIn returns the prefixes whose versions a listing of [start, end) leaves out at an epoch (H5).
func (ps Prefixes) HiddenIn(start, end []byte, epoch uint64) (hidden []string) {
	if OnlyVersions(start, end) {
		return nil
	}
	for _, p := range ps {
		if p.From <= epoch && p.Meets(start, end) {
			hidden = append(hidden, p.Prefix)
		}
	}
	return hidden
}

// Validate returns why no registry can have ps, or nil.
func (ps Prefixes) Validate() error {
	if len(ps) > MaxPrefixes {
		return fmt.Errorf("a registry keeps the history of at most %d prefixes", MaxPrefixes)
	}
	for i, p := range ps {
		if p.Prefix == "" || !utf8.ValidString(p.Prefix) || ValidateKey([]byte(p.Prefix)) != nil {
			return fmt.Errorf("a prefix whose history is kept is text of 1 to %d bytes without a zero byte, and %.80q is not",
				MaxKeyBytes, p.Prefix)
		}
		for _, q := range ps[:i] {
			if strings.HasPrefix(p.Prefix, q.Prefix) || strings.HasPrefix(q.Prefix, p.Prefix) {
				return fmt.Errorf("the prefixes %.80q and %.80q overlap, so only one can have its history kept",
					q.Prefix, p.Prefix)
			}
		}
	}
	return nil
}

// ValidateKey returns why a key that a Prefix covers cannot be written, or nil. So nobody can write a version.
func ValidateKey(key []byte) error {
	switch {
	case bytes.IndexByte(key, 0) >= 0:
		return errors.New("a key whose history is kept has no zero byte, which is for its versions")
	case len(key) > MaxKeyBytes:
		return fmt.Errorf("the key has %d bytes; one whose history is kept has at most %d", len(key), MaxKeyBytes)
	}
	return nil
}

// A Stamp is what a version adds to its key.
type Stamp struct {
	Era     uint8
	Epoch   uint64
	Deleted bool
}

// Of returns the key of key's version.
func (s Stamp) Of(key []byte) []byte { return s.Append(make([]byte, 0, len(key)+SuffixBytes), key) }

// Append appends that key to dst.
func (s Stamp) Append(dst, key []byte) []byte {
	var kind byte
	if s.Deleted {
		kind = 1
	}
	return append(appendUpTo(dst, key, s.Era, s.Epoch), kind)
}

// Parse reverses Stamp.Of.
func Parse(version []byte) (key []byte, s Stamp, ok bool) {
	key, rest, _ := bytes.Cut(version, []byte{0})
	if len(rest) != SuffixBytes-1 || rest[9] > 1 {
		return key, s, false
	}
	return key, Stamp{^rest[0], ^binary.BigEndian.Uint64(rest[1:]), rest[9] == 1}, true
}

// KeyOf returns the key among whose versions a covered record or bound lies, and false if it is a key itself.
func KeyOf(bound []byte) (key []byte, among bool) {
	key, _, among = bytes.Cut(bound, []byte{0})
	return key, among
}

// OnlyVersions reports whether [start, end) lies wholly among one key's versions.
func OnlyVersions(start, end []byte) bool {
	key, among := KeyOf(start)
	return among && len(end) > 0 && bytes.Compare(end, End(key)) <= 0
}

// Start returns where a key's versions start.
func Start(key []byte) []byte { return append(slices.Clip(key), 0) }

// StartsVersions reports whether bound is the Start of a key whose history could be kept.
func StartsVersions(bound []byte) bool {
	key, ok := bytes.CutSuffix(bound, []byte{0})
	return ok && len(key) > 0 && ValidateKey(key) == nil
}

// End returns where they end.
func End(key []byte) []byte { return append(slices.Clip(key), 1) }

// UpTo returns where those of an epoch and before it start, and the later ones end.
func UpTo(key []byte, era uint8, epoch uint64) []byte {
	return appendUpTo(make([]byte, 0, len(key)+SuffixBytes), key, era, epoch)
}

func appendUpTo(dst, key []byte, era uint8, epoch uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(dst, key...), 0, ^era), ^epoch)
}

// Separates reports whether a shard that starts at bound would have some key's version of the epoch
// next, or of a later one, but not that key (H3).
func (p *Prefix) Separates(bound []byte, next uint64) bool {
	key, among := KeyOf(bound)
	return among && p.Covers(bound) && bytes.Compare(bound, Stamp{p.Era, next, true}.Of(key)) <= 0
}
