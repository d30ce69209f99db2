// Package objects keeps an archive's epochs as immutable objects, each named by its SHA-256.
//
// A [Run] is the objects of one volume. Its first epoch has every record, and each later one what has changed.
// Nothing lists the objects: a run is whatever its folder has, and any epoch may be there more than once.
// The names only show damage. Whoever uses an epoch checks it against its signed root. See docs/formats.md.
package objects

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// The folders of a run, and of a registry.
const (
	segmentsFolder, partsFolder = "segments", "parts"
	// registryFolder lies beside an archive's runs.
	registryFolder = "registry"
	keyFolder      = "key"
)

func registryPrefix(id [32]byte) string { return hex.EncodeToString(id[:8]) }

// A Log names one of a registry's root logs, which each have a cluster of their own.
type Log struct {
	Registry [32]byte
	Number   uint64
}

// LastLog returns the one that a key ends with.
func LastLog(key *verify.RegistryKey) Log { return Log{key.ID(), key.Log()} }

// prefix returns the folder in which the log's archives each have their own.
func (l Log) prefix() string { return fmt.Sprint(registryPrefix(l.Registry), "/", l.Number) }

// KeyPrefix returns the folder of a registry's opening key, which its archives share.
func KeyPrefix(id [32]byte) string { return registryPrefix(id) + "/" + keyFolder }

// ManifestLabel starts the name of the key's manifest.
const ManifestLabel = "manifest"

// SliceLabel returns what starts the name of a shard number's slice.
func SliceLabel(shard uint32) string { return fmt.Sprintf("%05d", shard) }

// RunName returns the name of a volume and its run. The number tells those with one first epoch apart.
func RunName(first, number uint64) string { return fmt.Sprintf("%012d-%d", first, number) }

// ParseRunName is the inverse of RunName.
func ParseRunName(name string) (first, number uint64, ok bool) {
	_, err := fmt.Sscanf(name, "%d-%d", &first, &number)
	return first, number, err == nil && RunName(first, number) == name
}

// Named returns the name of an object: a label, and then its hash.
func Named(label string, data []byte) string { return fmt.Sprintf("%s-%x", label, sha256.Sum256(data)) }

// splitName is the inverse of Named.
func splitName(name string) (label string, hash wire.Hash, ok bool) {
	at := strings.LastIndexByte(name, '-')
	digits, err := hex.DecodeString(name[at+1:])
	if at < 0 || err != nil || len(digits) != len(hash) || hex.EncodeToString(digits) != name[at+1:] {
		return "", hash, false
	}
	return name[:at], wire.Hash(digits), true
}

// Label returns what comes before the hash in an object's name, or "" if the name is no object's.
func Label(name string) string {
	label, _, _ := splitName(name)
	return label
}

// A name stands for a segment or a part.
type name struct {
	isPart      bool
	first, last uint64 // a part has one epoch
	// lacking is the most shards that any epoch of a segment is without.
	lacking uint32
	hash    wire.Hash
	// unchecked keeps what was read in spite of the hash apart from what passed it.
	unchecked bool
}

func (n name) epochs() wire.Epochs { return wire.Epochs{First: n.first, End: n.last + 1} }

func (n name) label() string {
	if n.isPart {
		return fmt.Sprintf("%016d", n.first)
	}
	return fmt.Sprintf("%016d-%016d-%d", n.first, n.last, n.lacking)
}

func (n name) String() string {
	folder := segmentsFolder
	if n.isPart {
		folder = partsFolder
	}
	return fmt.Sprintf("%s/%s-%x", folder, n.label(), n.hash[:])
}

func parseName(folder, file string) (n name, ok bool) {
	label, hash, ok := splitName(file)
	var numbers [3]uint64
	for i, digits := range strings.SplitN(label, "-", len(numbers)) {
		numbers[i], _ = strconv.ParseUint(digits, 10, 63) // The comparison below refuses what fails here.
	}
	if n = (name{folder == partsFolder, numbers[0], numbers[1], uint32(numbers[2]), hash, false}); n.isPart {
		n.last, n.lacking = n.first, 0
	}
	return n, ok && n.label() == label && n.first <= n.last && n.last-n.first < maxSegmentEpochs
}

func compareNames(a, b name) int {
	return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.last, a.last), cmp.Compare(a.lacking, b.lacking), strings.Compare(string(a.hash[:]), string(b.hash[:])))
}
