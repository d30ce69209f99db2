package httpwire

import "strings"

// Archiving is the part of a Status that is about them. It rests on their own reports, which are a few epochs old.
type Archiving struct {
	Archives []Archive `json:"archives"`
	// ThinRanges are followed in fewer than two failure domains. A registry without archives has none.
	ThinRanges []ThinRange `json:"archive_thin_ranges"`
}

// An Archive keeps the past of the keys in [Lo, Hi).
type Archive struct {
	Node
	Lo             Hex        `json:"lo_hex"`
	Hi             Hex        `json:"hi_hex"` // empty if it has no bound
	Up             bool       `json:"up"`
	Epochs         []EpochRun `json:"epochs"`
	LagEpochs      uint64     `json:"lag_epochs"`
	HoldsWindow    bool       `json:"holds_window"` // the nodes keep epochs beyond the window for it, which no running archive has
	Gaps           []EpochRun `json:"gaps"`         // epochs that it should have, and that have left the window
	Bytes          int64      `json:"bytes"`
	DamagedVolumes int        `json:"damaged_volumes"`
	DiskFull       bool       `json:"disk_full"`
	OverBudget     bool       `json:"over_budget"` // the disk budget cuts the retention short
	Backup         Backup     `json:"backup"`
}

// AdviceOnHold says what an operator can do about the archives that hold the window. It is empty if there are none.
func AdviceOnHold(archives []string) string {
	if len(archives) == 0 {
		return ""
	}
	return "the nodes keep epochs for " + strings.Join(archives, " and ") + ", and refuse puts if those use up their room. " +
		"Let it catch up, or give the epochs up with 'shardroot retain --hold 0'"
}

// A Backup says how far an archive's objects can bring its keys back.
type Backup struct {
	// InBucket says that they go to one. Otherwise they stay in a folder of the archive's machine.
	InBucket bool `json:"in_bucket"`
	// Epoch is the newest that they have whole, or nil.
	Epoch *uint64 `json:"epoch"`
	// AgeSeconds is for how long the registry may have sealed writes that they lack.
	AgeSeconds float64 `json:"age_seconds"`
	// Trouble is empty, or unfinished, fails, no_room, bucket_silent, bucket_refuses or bucket_alters.
	Trouble string `json:"trouble,omitempty"`
}

// An EpochRun is the epochs from First to Last, both included.
type EpochRun struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// A ThinRange is the keys in [Lo, Hi).
type ThinRange struct {
	Lo     Hex `json:"lo_hex"`
	Hi     Hex `json:"hi_hex"`
	Copies int `json:"copies"`
}
