package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/client/asking"
	"github.com/shardroot/shardroot/internal/client/remote"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// A Process is a node or a sealer.
type Process struct {
	Name string `json:"name"`
	URL  string `json:"url"`
	Up   bool   `json:"up"` // only in a Status
	// PeerAddress is where nodes and operators reach it; only in a Layout.
	PeerAddress string `json:"peer_address,omitempty"`

	// The rest is a node's, and only in a Status.
	Records        uint64 `json:"records,omitzero"` // in the shards that it is a member of
	Primaries      int    `json:"primaries,omitzero"`
	Writes         uint64 `json:"writes,omitzero"` // to those that it leads, in the last beat
	BusyPercent    int    `json:"busy_percent,omitzero"`
	StalledPercent int    `json:"stalled_percent,omitzero"`
	DiskWaitMs     int64  `json:"disk_wait_ms,omitzero"` // the longest in an epoch
	// Trouble is empty, unreachable, stalled, slow_disk, slow_processor or lagging.
	Trouble string `json:"trouble,omitzero"`
	// Obstacle is no_node or no_room while a draining node has a replica that no other can take.
	Obstacle string `json:"obstacle,omitzero"`
	// ClosedPorts has read, write or peer for each port at which the leading sealer cannot dial it. Unless
	// Trouble is unreachable, that is taken for a firewall before the sealers.
	ClosedPorts []string `json:"closed_ports,omitzero"`
}

// Status is the cluster's health as the leading sealer sees it. It is not proven.
type Status struct {
	Epoch                 uint64    `json:"epoch"`
	Leader                string    `json:"leader"`
	Nodes                 []Process `json:"nodes"`
	Sealers               []Process `json:"sealers"`
	Records               uint64    `json:"records"`
	ShardsUncounted       int       `json:"shards_uncounted"` // no replica has reported their size, so Records leaves them out
	Shards                int       `json:"shards"`
	ShardsWithoutQuorum   int       `json:"shards_without_quorum"`
	ShardsUnderReplicated int       `json:"shards_under_replicated"` // includes those without a quorum
	ShardsWithoutPrimary  int       `json:"shards_without_primary"`
	SpareShards           uint32    `json:"spare_shards"`    // numbers left for splits
	AbsorbedShards        uint32    `json:"absorbed_shards"` // numbers that will be spare once no provable epoch has them
	Merges                bool      `json:"merges"`          // shards may merge
	// Down has the first hundred shards, in key order, that cannot take writes.
	Down []DownShard `json:"shards_down"`
	// AtRisk counts the shards that lack a healthy member, the gravest first.
	AtRisk []ShardsAtRisk `json:"shards_at_risk"`
	// Faulty has the nodes that were caught sending a bad batch, and no longer lead.
	Faulty []FaultyNode `json:"faulty_nodes"`
	// Unsigned has the credentials in force whose writes need no signature.
	Unsigned []UnsignedPublisher `json:"unsigned"`
	// History has the prefixes whose history is kept. Only Config.History is trusted.
	History []PrefixStatus `json:"history"`
	// Pins has the pinned epochs, oldest first.
	Pins []PinStatus `json:"pins"`
	// Awaited has an entry for each node for whose sake no other should be taken down.
	Awaited []AwaitedEpoch `json:"awaited"`
	// Both of these are empty in a registry without archives.
	Archives   []Archive   `json:"archives"`
	ThinRanges []ThinRange `json:"archive_thin_ranges"`
}

// ShardsAtRisk counts shards that lack a healthy member, and are alike in their copies and their repair.
type ShardsAtRisk struct {
	// Risk is no_copy, last_copy, two_copies or three_copies. A learner's copy counts once it is whole.
	Risk string `json:"risk"`
	// Repair is copying or recovering, or why they wait: grace, standby, outage, bandwidth, no_node, no_room or no_source.
	Repair string `json:"repair"`
	Shards int    `json:"shards"`
}

// A PinStatus counts the shards of which a pinned epoch has too few copies on nodes that are up.
type PinStatus struct {
	Epoch                 uint64 `json:"epoch"`
	ShardsUnderReplicated int    `json:"shards_under_replicated"` // includes those without a copy
	ShardsWithoutCopy     int    `json:"shards_without_copy"`
}

// An AwaitedEpoch is one that the node Name may lack of Shard. The shard's members copy a pinned one. Any
// other has under two known copies, until it is copied or leaves the proof window.
type AwaitedEpoch struct {
	Name   string `json:"name"`
	Shard  uint32 `json:"shard"`
	Epoch  uint64 `json:"epoch"`
	Pinned bool   `json:"pinned"`
}

// A FaultyNode lost Shard after Epoch, when both of its backups accused it.
type FaultyNode struct {
	Name     string   `json:"name"`
	Shard    uint32   `json:"shard"`
	Epoch    uint64   `json:"epoch"`
	Accusers []string `json:"accusers"`
}

// A PrefixStatus is a prefix whose history is kept, or one that is Closed to writes until an operator has checked it.
type PrefixStatus struct {
	verify.KeptPrefix
	Closed bool `json:"closed"`
}

// An UnsignedPublisher has a credential whose writes any primary could forge.
type UnsignedPublisher struct {
	Name        string   `json:"name"`
	PrefixesHex []string `json:"prefixes_hex"` // none stands for every key
	CreateOnly  bool     `json:"create_only"`
}

// A DownShard lacks a quorum or a primary.
type DownShard struct {
	Shard uint32 `json:"shard"`
	// It has the keys from LoHex up to HiHex, which is empty if there is no bound.
	LoHex   string   `json:"lo_hex"`
	HiHex   string   `json:"hi_hex"`
	Healthy int      `json:"healthy"` // how many of Members
	Members []string `json:"members"`
}

// Status asks any node for the cluster's health.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	var status *Status
	err := asking.Ask[Status]{
		Pace:  c.asker.SlowPace,
		Nodes: func(int) []*remote.Node { return c.router.AnyNodes() },
		Fetch: func(ctx context.Context, n *remote.Node) (*Status, error) {
			data, err := n.Fetch(ctx, httpwire.PathStatus, &httpwire.Query{}, nil)
			if err != nil {
				return nil, err
			}
			s := new(Status)
			if err := json.Unmarshal(data, s); err != nil {
				return nil, fmt.Errorf("%s: status: %w", n.URL, err)
			}
			return s, nil
		},
		Accept: func(_ context.Context, n *remote.Node, s *Status) error {
			if err := c.checkCluster(s.Epoch); err != nil {
				return fmt.Errorf("%s: %w", n.URL, err)
			}
			status = s
			return nil
		},
	}.Run(ctx, c.asker)
	return status, err
}

// connectAtOnce bounds the nodes that Connect waits for at one time.
const connectAtOnce = 128

// Connect opens connections to the primaries of the keys in [start, end), so that a
// heavy load on a large cluster does not begin with thousands of handshakes. An empty
// end has no bound. It is never required. It passes over nodes that do not answer.
func (c *Client) Connect(ctx context.Context, start, end []byte) error {
	if err := c.ready(ctx, false); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(connectAtOnce)
	seen := map[string]bool{"": true}
	t := c.router.Table()
	for _, r := range t.Routes[t.Index(start):] {
		if len(end) > 0 && bytes.Compare(r.Lo, end) >= 0 {
			break
		}
		if seen[r.WriteURL] || len(r.Holders) == 0 {
			continue
		}
		seen[r.WriteURL] = true
		group.Go(func() error {
			limited, cancel := context.WithTimeout(ctx, 4*remote.DialTimeout)
			defer cancel()
			if !c.asker.BehindFront() {
				_, _ = r.Holders[0].Fetch(limited, httpwire.PathLive, &httpwire.Query{}, nil)
			}
			if c.writer != nil {
				c.writer.connect(limited, r.WriteURL)
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// A Placement says who holds a shard.
type Placement struct {
	verify.Shard
	Holders []string // the URLs of its primary, if it has one, then its other members and its caches
}

// A Layout is the shard map. It is not proven.
type Layout struct {
	Shards         []Placement // in key order
	Nodes, Sealers []Process
}

// Layout fetches the current shard map.
func (c *Client) Layout(ctx context.Context) (*Layout, error) {
	if err := c.router.Load(ctx, false); err != nil {
		return nil, err
	}
	t := c.router.Table()
	layout := &Layout{Shards: make([]Placement, len(t.Routes))}
	for i, r := range t.Routes {
		layout.Shards[i].Shard = verify.Shard{Number: r.Shard, Lo: slices.Clone(r.Lo), Hi: slices.Clone(r.Hi)}
		for _, n := range r.Holders {
			layout.Shards[i].Holders = append(layout.Shards[i].Holders, n.URL)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(t.Peers)) {
		p := Process{Name: id.String(), URL: t.Peers[id].URL, PeerAddress: t.Peers[id].Addr}
		if id.IsSealer() {
			layout.Sealers = append(layout.Sealers, p)
		} else {
			layout.Nodes = append(layout.Nodes, p)
		}
	}
	return layout, nil
}
