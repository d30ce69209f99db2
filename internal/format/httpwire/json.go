package httpwire

import (
	"encoding/hex"
	"time"
	"unicode/utf8"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file holds the JSON replies. A []byte is base64 in JSON.

// Hex is a byte string that is hex in JSON.
type Hex []byte

// MarshalText implements encoding.TextMarshaler.
func (h Hex) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hex) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// TextOrHex returns b as text if it is UTF-8, and otherwise as Hex.
func TextOrHex(b []byte) (*string, Hex) {
	if !utf8.Valid(b) {
		return nil, b
	}
	s := string(b)
	return &s, nil
}

// RootJSON is a Head, with the root that the node holds for its epoch.
type RootJSON struct {
	Epoch       uint64    `json:"epoch"`
	Root        Hex       `json:"root"`
	Time        time.Time `json:"time"`
	MapVersion  uint64    `json:"map_version,omitempty"`
	SignedRoot  []byte    `json:"signed_root,omitempty"`
	Consistency []Hex     `json:"consistency,omitempty"`
}

// RecordJSON is a record as the node claims it; only a proof shows it.
type RecordJSON struct {
	Key       *string `json:"key,omitempty"`
	KeyHex    Hex     `json:"key_hex,omitempty"`
	Value     *string `json:"value,omitempty"`
	ValueHex  Hex     `json:"value_hex,omitempty"`
	ValueHash Hex     `json:"value_hash,omitempty"`
}

// KeyJSON answers a read of one key.
type KeyJSON struct {
	RecordJSON
	Present bool `json:"present"`
	RootJSON
	Proof []byte `json:"proof"`
}

// RangeJSON answers a read of a range with its first segment.
type RangeJSON struct {
	Records  []RecordJSON `json:"records"`
	Complete bool         `json:"complete"`
	NextHex  Hex          `json:"next_hex,omitempty"` // where the rest starts
	RootJSON
	Proof []byte `json:"proof"`
}

// ConsistencyJSON is a Consistency.
type ConsistencyJSON struct {
	OldSize     uint64 `json:"old_size"`
	NewSize     uint64 `json:"new_size"`
	Consistency []Hex  `json:"consistency"`
}

// RegistryKeyJSON holds the registry key with every change of sealers so far.
type RegistryKeyJSON struct {
	RegistryKey []byte `json:"registry_key"`
	Fingerprint string `json:"fingerprint"` // what Query.Registry takes
}

// A Node says where a node or a sealer is.
type Node struct {
	ID       wire.Peer `json:"id"`
	Name     string    `json:"name"`
	URL      string    `json:"url"`
	WriteURL string    `json:"write_url,omitempty"`
	Site     string    `json:"site,omitempty"`
}

// NodeOf returns the public part of p.
func NodeOf(p wire.PeerInfo) Node {
	return Node{ID: p.ID, Name: p.ID.String(), URL: p.URL, WriteURL: p.WriteURL, Site: p.Site}
}

// RouteJSON is a wire.Route.
type RouteJSON struct {
	Shard   uint32      `json:"shard"`
	Lo      Hex         `json:"lo_hex"`
	Hi      Hex         `json:"hi_hex"`
	Primary wire.Peer   `json:"primary"`
	Members []wire.Peer `json:"members"`
	Caches  []wire.Peer `json:"mirrors,omitempty"` // The API keeps their earlier name.
}

// StripsJSON is Strips.
type StripsJSON struct {
	Starts []Hex `json:"starts_hex"`
}

// MapJSON is a Map.
type MapJSON struct {
	Version uint64      `json:"version"`
	Routes  []RouteJSON `json:"routes"`
	Nodes   []Node      `json:"nodes"`
	Sealers []Node      `json:"sealers"`
}

// ShardCommitmentJSON is a ShardCommitment, with its point compressed.
type ShardCommitmentJSON struct {
	Shard uint32 `json:"shard"`
	Lo    Hex    `json:"lo_hex"`
	Hi    Hex    `json:"hi_hex"`
	Data  Hex    `json:"data"`
}

// CommitmentsJSON is a Commitments.
type CommitmentsJSON struct {
	RootJSON
	Shards []ShardCommitmentJSON `json:"shards"`
}

// ShardJSON holds a shard's top opening, for verify's CheckUnchanged, or a
// proof for its CheckChanges.
type ShardJSON struct {
	RootJSON
	Proof []byte `json:"proof"`
}

// PageJSON is a Page.
type PageJSON struct {
	Slot    uint32       `json:"slot"`
	Lo      Hex          `json:"lo_hex"`
	Hi      Hex          `json:"hi_hex"`
	Records []RecordJSON `json:"records"`
}

// PagesJSON is a Pages.
type PagesJSON struct {
	RootJSON
	Pages   []PageJSON `json:"pages"`
	NextHex Hex        `json:"next_hex,omitempty"`
}

// WriteJSON answers a PUT or DELETE of one key.
type WriteJSON struct {
	Outcome string `json:"outcome"`
	Reason  string `json:"reason,omitempty"`
	Message string `json:"message,omitempty"` // for people
	Epoch   uint64 `json:"epoch,omitempty"`
	ID      Hex    `json:"id"` // retry an unknown outcome with this id
}

// ReplicaStats describes one replica at its node's newest epoch.
type ReplicaStats struct {
	Shard     uint32 `json:"shard"`
	Primary   bool   `json:"primary"`
	Ready     bool   `json:"ready"` // it serves that epoch; otherwise the sizes are 0
	SlotsUsed uint32 `json:"slots_used"`
	Records   uint64 `json:"records"`
	Bytes     uint64 `json:"bytes"`
}

// Stats describes one process. A sealer's has no Replicas.
type Stats struct {
	Name        string         `json:"name"`
	Epoch       uint64         `json:"epoch"`
	CPUSeconds  float64        `json:"cpu_s"`                // user and system, since the process started
	MemoryBytes uint64         `json:"memory_bytes"`         // held by the Go runtime
	DiskStuck   bool           `json:"disk_stuck,omitempty"` // a node's is full or hangs
	Replicas    []ReplicaStats `json:"replicas,omitempty"`
	// ClosedPorts has those at which the leading sealer cannot dial a node, unless it has yet to try.
	ClosedPorts  []string `json:"closed_ports,omitempty"`
	PortsUntried bool     `json:"ports_untried,omitempty"`
}
