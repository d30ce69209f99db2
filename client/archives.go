package client

import (
	"context"
	"fmt"
	"time"

	"github.com/shardroot/shardroot/verify"
)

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
	// Gaps are the epochs that it should have, and that have left the proof window.
	Gaps           []EpochRun `json:"gaps"`
	Bytes          int64      `json:"bytes"`
	DamagedVolumes int        `json:"damaged_volumes"`
	DiskFull       bool       `json:"disk_full"`
	OverBudget     bool       `json:"over_budget"` // the disk budget cuts the retention short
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

// RootAt returns the root that was the latest at a time, by the times in the signed roots. Pass its epoch to AtEpoch.
// It takes about twenty requests. For a time that no later root has passed yet, it waits a few seconds, and then
// returns ErrFutureEpoch. For one before the registry's first root it returns ErrOutsideWindow.
func (c *Client) RootAt(ctx context.Context, at time.Time) (*verify.SignedRoot, error) {
	after, err := c.Root(ctx)
	if err == nil && !after.Time.After(at) {
		after, err = c.Root(ctx, MinEpoch(after.Epoch+1))
	}
	if err != nil {
		return nil, err
	} else if !after.Time.After(at) {
		return nil, fmt.Errorf("%w: the newest root is of %s", ErrFutureEpoch, after.Time.Format(time.RFC3339))
	}
	// Epoch 0 is made with the registry, and has no time.
	var before *verify.SignedRoot
	for first := uint64(1); first < after.Epoch; {
		middle, err := c.Root(ctx, AtEpoch(first+(after.Epoch-first)/2))
		switch {
		case err != nil:
			return nil, err
		case middle.Time.After(at):
			after = middle
		default:
			before, first = middle, middle.Epoch+1
		}
	}
	if before == nil {
		return nil, fmt.Errorf("%w: the registry's first root is of %s", ErrOutsideWindow, after.Time.Format(time.RFC3339))
	}
	return before, nil
}
