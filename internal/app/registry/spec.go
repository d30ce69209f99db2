// Package registry creates a registry, and reads back the folders that it made.
//
//	registry.json     the Spec; written last
//	authority.pem     the authority's certificate and private key
//	ca.pem            its certificate alone
//	client.json       a client's config, with a publisher's credential
//	reader.json       the same without one
//	publisher.pem     that credential, for curl
//	operator.pem      an operator's credential
//	machines/HOST/    all that one machine needs: a folder for each process
package registry

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/ceremony"
	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/placement"
	"github.com/shardroot/shardroot/internal/sealer/planner"
)

// The files of a registry's folder.
const (
	specFile      = "registry.json"
	machinesDir   = "machines"
	AuthorityFile = "authority.pem"
	CAFile        = "ca.pem"
	ClientFile    = "client.json"
	ReaderFile    = "reader.json"
	PublisherFile = "publisher.pem"
	OperatorFile  = "operator.pem"
)

// Limits on a Spec.
const (
	minPageRecords   = 2
	maxPageRecords   = 1024
	minEpochInterval = 100 * time.Millisecond
	maxEpochInterval = 2 * time.Second
	// maxShardNumbers keeps the sealers' snapshot, at about 600 bytes a shard,
	// within one message (wire.MaxMessageBytes).
	maxShardNumbers = 1 << 16
)

// A Spec is what the founder of a registry chooses.
type Spec struct {
	Version       int           `json:"version"`
	Shards        int           `json:"shards"`
	Slots         int           `json:"slots"` // at least this many for each shard
	PageRecords   int           `json:"page_records"`
	EpochInterval time.Duration `json:"epoch_interval_ns"`
	WindowEpochs  uint64        `json:"window_epochs"`
	Scaling       wire.Scaling  `json:"scaling"`
	Machines      []Machine     `json:"machines"`
	// DomainPerProcess lets one machine hold all of a shard's replicas.
	DomainPerProcess bool `json:"domain_per_process,omitempty"`

	// UnsignedFounder lets the first publisher write without signing, and so trusts every node.
	UnsignedFounder bool `json:"unsigned_founder,omitempty"`

	// Merges lets shards merge from the start.
	Merges bool `json:"merges,omitempty"`

	// Sample, unless nil, holds keys from which the shards' ranges are drawn.
	Sample [][]byte `json:"-"`
	// ShardNumbers, unless 0, is how many shards the opening key must have room for.
	ShardNumbers int `json:"-"`
	// Key, unless nil, is the opening key to use, in place of a new one.
	Key *ceremony.Key `json:"-"`
}

// DefaultSpec returns the settings of a small registry, with no machines.
func DefaultSpec() Spec {
	return Spec{Shards: 16, Slots: 256, PageRecords: 128, EpochInterval: 2 * time.Second, WindowEpochs: 150, Scaling: planner.Defaults(), Merges: true}
}

// ReadSpec returns how the registry in dir was created.
func ReadSpec(dir string) (Spec, error) {
	var s Spec
	err := readJSON(filepath.Join(dir, specFile), &s, &s.Version, specVersion)
	return s, err
}

// MachineDir returns the folder of machine i, within the registry's folder dir.
func (s *Spec) MachineDir(dir string, i int) string {
	name := s.Machines[i].Host
	for j, other := range s.Machines {
		if j != i && other.Host == s.Machines[i].Host {
			name = other.Host + "_" + strconv.Itoa(s.Machines[i].Port)
		}
	}
	return filepath.Join(dir, machinesDir, name)
}

// Validate returns why no registry can be made as s says, or nil.
func (s *Spec) Validate() error {
	_, err := s.plan()
	return err
}

// ShapeFor returns the shape of a new opening key for a registry that starts with so many
// shards. It has at least so many shard numbers, or the usual spare ones if that is 0.
func ShapeFor(shards, numbers, slots int) (scheme.Shape, error) {
	shape, err := scheme.ShapeFor(shards, slots)
	switch {
	case err != nil || numbers == 0:
		return shape, err
	case numbers < shards || numbers > maxShardNumbers:
		return scheme.Shape{}, fmt.Errorf("a registry of %d shards has %[1]d to %d shard numbers, not %d", shards, maxShardNumbers, numbers)
	}
	return shape.WithShards(numbers)
}

// A plan is everything about a new registry that needs no key.
type plan struct {
	shape   scheme.Shape
	peers   [][]wire.PeerInfo // for each machine
	genesis wire.Genesis      // without the registry key and the commitments
}

func (s *Spec) plan() (*plan, error) {
	switch {
	case s.Scaling.MaxShards != 0 && s.Scaling.MaxShards < s.Shards:
		return nil, fmt.Errorf("a registry of at most %d shards cannot start with %d", s.Scaling.MaxShards, s.Shards)
	case s.Scaling.SplitWrites < 0 || s.Scaling.MirrorReads < 0 || s.Scaling.ReplaceAfter < 0:
		return nil, errors.New("the thresholds for splits, caches and replacing nodes cannot be negative")
	}
	shape, err := ShapeFor(s.Shards, s.ShardNumbers, s.Slots)
	if err != nil {
		return nil, err
	}
	if s.Key != nil {
		wanted := max(s.Shards, s.ShardNumbers)
		if shape = s.Key.Manifest.Params.Shape; shape.Shards() < wanted || shape.Slots() < s.Slots {
			return nil, fmt.Errorf("the opening key has room for %d shards of %d slots, not %d of %d", shape.Shards(), shape.Slots(), wanted, s.Slots)
		}
	}
	if shape.Shards() > maxShardNumbers {
		return nil, fmt.Errorf("a registry has at most %d shard numbers, spare ones included, and this one would have %d", maxShardNumbers, shape.Shards())
	}
	p := &plan{shape: shape}
	p.genesis.Merges = s.Merges
	p.genesis.Settings = wire.Settings{PageRecords: s.PageRecords, EpochInterval: s.EpochInterval, WindowEpochs: s.WindowEpochs, Scaling: s.Scaling}
	if err := s.planPeers(p); err != nil {
		return nil, err
	}
	members, err := placement.Members(p.genesis.Nodes, s.Shards)
	if err != nil {
		return nil, err
	}
	bounds := placement.EvenBounds(s.Shards)
	if s.Sample != nil {
		if bounds, err = placement.SampleBounds(s.Shards, s.Sample); err != nil {
			return nil, err
		}
	}
	for i := range s.Shards {
		p.genesis.Shards = append(p.genesis.Shards, wire.ShardState{Shard: uint32(i), Lo: bounds[i], Hi: bounds[i+1], Members: members[i]})
	}
	return p, nil
}

func (s *Spec) planPeers(p *plan) error {
	g := &p.genesis
	machines, err := located(s.Machines)
	if err != nil {
		return err
	}
	for i, m := range machines {
		if err := m.validate(); err != nil {
			return err
		}
		for _, other := range s.Machines[:i] {
			if placement.SameHost(other.Host, m.Host) && other.Port < m.Port+m.Ports() && m.Port < other.Port+other.Ports() {
				return fmt.Errorf("%s is listed twice with ports that overlap", m.Host)
			}
		}
		peers := m.peers(len(g.Nodes), len(g.Sealers), s.DomainPerProcess)
		p.peers = append(p.peers, peers)
		g.Nodes, g.Sealers = append(g.Nodes, peers[:m.Nodes]...), append(g.Sealers, peers[m.Nodes:]...)
	}
	if len(g.Sealers)%2 == 0 || len(g.Sealers) > wire.MaxSealers {
		return fmt.Errorf("a registry starts with 1, 3, 5 or 7 sealers, not %d", len(g.Sealers))
	}
	return checkSettings(&g.Settings)
}

// checkSettings returns why no process can run with s, or nil.
func checkSettings(s *wire.Settings) error {
	switch {
	case s.PageRecords < minPageRecords || s.PageRecords > maxPageRecords:
		return fmt.Errorf("a page holds %d to %d records, not %d", minPageRecords, maxPageRecords, s.PageRecords)
	case s.EpochInterval < minEpochInterval || s.EpochInterval > maxEpochInterval:
		return fmt.Errorf("an epoch lasts %v to %v, not %v", minEpochInterval, maxEpochInterval, s.EpochInterval)
	case s.WindowEpochs < 2:
		return errors.New("the proof window has at least 2 epochs")
	case len(s.Sealers) == 0 || len(s.Sealers) > wire.MaxSealers:
		return fmt.Errorf("a registry has 1 to %d sealers, not %d", wire.MaxSealers, len(s.Sealers))
	case slices.ContainsFunc(s.Sealers, func(p wire.PeerInfo) bool { return !p.ID.IsSealer() }):
		return errors.New("one of the sealers does not have a sealer's name")
	}
	return nil
}
