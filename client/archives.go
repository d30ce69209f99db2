package client

// An Archive keeps past epochs provable. A Status describes it by its own last report, which is a few epochs old.
type Archive struct {
	Name string `json:"name"`
	URL  string `json:"url"`
	Up   bool   `json:"up"`
	// It keeps the keys from LoHex up to HiHex, which is empty if there is no bound.
	LoHex     string     `json:"lo_hex"`
	HiHex     string     `json:"hi_hex"`
	Epochs    []EpochRun `json:"epochs"`
	LagEpochs uint64     `json:"lag_epochs"`
	// HoldsWindow says that the nodes keep epochs beyond the proof window for it, which no running archive has.
	// They refuse puts if those use up their room.
	HoldsWindow bool `json:"holds_window"`
	// Gaps are the epochs that it should have, and that have left the proof window.
	Gaps           []EpochRun `json:"gaps"`
	Bytes          int64      `json:"bytes"`
	DamagedVolumes int        `json:"damaged_volumes"`
	DiskFull       bool       `json:"disk_full"`
	OverBudget     bool       `json:"over_budget"` // the disk budget cuts the retention short
	Backup         Backup     `json:"backup"`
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

// A ThinRange is some keys that archives follow in fewer than two failure domains.
type ThinRange struct {
	LoHex  string `json:"lo_hex"`
	HiHex  string `json:"hi_hex"`
	Copies int    `json:"copies"`
}
