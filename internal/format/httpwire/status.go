package httpwire

// This file holds the reply of PathStatus.

// A Process is a node or a sealer in a Status.
type Process struct {
	Node
	Up bool `json:"up"`
	NodeLoad
}

// NodeLoad is what a node holds, and how it fared in the last epochs.
type NodeLoad struct {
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

// ShardStatus is one shard's health, size and recent traffic.
type ShardStatus struct {
	Shard     uint32 `json:"shard"`
	Healthy   int    `json:"healthy"` // members that are up and hold the sealed cut
	Led       bool   `json:"led"`
	SlotsUsed uint32 `json:"slots_used"` // zero, like the sizes, if no replica has reported
	Records   uint64 `json:"records"`
	Bytes     uint64 `json:"bytes"`
	Writes    uint64 `json:"writes"` // in the last beat reported
	Reads     uint64 `json:"reads"`
}

// MaxDownShards bounds Status.Down.
const MaxDownShards = 100

// A DownShard cannot take writes, for lack of a quorum or a primary.
type DownShard struct {
	Shard   uint32   `json:"shard"`
	Lo      Hex      `json:"lo_hex"`
	Hi      Hex      `json:"hi_hex"` // empty if it has no bound
	Healthy int      `json:"healthy"`
	Members []string `json:"members"`
}

// A FaultyNode lost Shard after Epoch, because both of that shard's backups got a
// batch from it that no honest primary would send.
type FaultyNode struct {
	Name     string   `json:"name"`
	Shard    uint32   `json:"shard"`
	Epoch    uint64   `json:"epoch"`
	Accusers []string `json:"accusers"`
}

// A PrefixStatus is a prefix whose history is kept, or one that is Closed to writes and has no From yet.
type PrefixStatus struct {
	Prefix string `json:"prefix"`
	From   uint64 `json:"from_epoch"`
	Era    uint8  `json:"era"`
	Closed bool   `json:"closed"`
}

// An UnsignedPublisher has a credential whose writes any primary could forge.
type UnsignedPublisher struct {
	Name       string `json:"name"`
	Prefixes   []Hex  `json:"prefixes_hex"` // none stands for every key
	CreateOnly bool   `json:"create_only"`
}

// Status is the cluster's health as the leading sealer sees it. It is not proven.
type Status struct {
	Epoch                 uint64              `json:"epoch"`
	Root                  Hex                 `json:"root"`
	RootAgeMs             int64               `json:"root_age_ms"`
	Leader                string              `json:"leader"`
	Nodes                 []Process           `json:"nodes"`
	Sealers               []Process           `json:"sealers"`
	Records               uint64              `json:"records"`
	ShardsUncounted       int                 `json:"shards_uncounted"` // no replica has reported their size, so Records leaves them out
	Shards                int                 `json:"shards"`
	ShardsWithoutQuorum   int                 `json:"shards_without_quorum"`
	ShardsUnderReplicated int                 `json:"shards_under_replicated"` // includes those without a quorum
	ShardsWithoutPrimary  int                 `json:"shards_without_primary"`
	SpareShards           uint32              `json:"spare_shards"`
	AbsorbedShards        uint32              `json:"absorbed_shards"`
	Merges                bool                `json:"merges"`
	Down                  []DownShard         `json:"shards_down"`    // the first, in key order
	AtRisk                []ShardsAtRisk      `json:"shards_at_risk"` // the gravest first
	Faulty                []FaultyNode        `json:"faulty_nodes"`
	Unsigned              []UnsignedPublisher `json:"unsigned"`
	History               []PrefixStatus      `json:"history"`
	Pins                  []PinStatus         `json:"pins"`
	Awaited               []AwaitedEpoch      `json:"awaited"`          // at most one for each node
	Detail                []ShardStatus       `json:"detail,omitempty"` // with Query.Detail
	Archiving
}

// ShardsAtRisk counts shards that lack a healthy member, and are alike in their copies and their repair.
type ShardsAtRisk struct {
	Risk   string `json:"risk"`
	Repair string `json:"repair"`
	Shards int    `json:"shards"`
}

// A PinStatus counts the shards of which a pinned epoch has too few copies on nodes that are up.
type PinStatus struct {
	Epoch                 uint64 `json:"epoch"`
	ShardsUnderReplicated int    `json:"shards_under_replicated"` // includes those without a copy
	ShardsWithoutCopy     int    `json:"shards_without_copy"`
}

// An AwaitedEpoch is one that a holder of Shard may lack, so that no other node should be taken down. The
// members copy a pinned one. Any other has under two known copies, until it is copied or leaves the proof window.
type AwaitedEpoch struct {
	Name   string `json:"name"`
	Shard  uint32 `json:"shard"`
	Epoch  uint64 `json:"epoch"`
	Pinned bool   `json:"pinned"`
}
