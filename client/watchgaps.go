package client

import (
	"context"
	"encoding/hex"
	"slices"
	"time"

	"github.com/shardroot/shardroot/verify"
)

// This file finds where a watcher goes on after epochs that nobody can prove.

const (
	// statusPatience is short, since a watcher must also go on while the sealers are down.
	statusPatience = 3 * time.Second
	// maxLandings bounds the tries that a false list of archives can cost.
	maxLandings = 64
)

// landings returns, in ascending order, the epochs between two others at which archives may take up a prefix again.
// The start of a run may have expired since it was reported, so they include a few that lie ever further into it.
func (c *Client) landings(ctx context.Context, prefix []byte, after, before uint64) (epochs []uint64) {
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	status, err := c.Status(ctx)
	if err != nil {
		return nil
	}
	start, end := hex.EncodeToString(prefix), hex.EncodeToString(verify.Prefix(prefix).End)
	for _, a := range status.Archives {
		if a.HiHex != "" && a.HiHex <= start || end != "" && end <= a.LoHex {
			continue
		}
		for _, run := range a.Epochs {
			for step := 0; step < 8 && run.First > after; step++ {
				if epoch := run.First + 1<<step - 1; run.First <= epoch && epoch <= run.Last && epoch < before {
					epochs = append(epochs, epoch)
				}
			}
		}
	}
	slices.Sort(epochs)
	epochs = slices.Compact(epochs)
	return epochs[:min(len(epochs), maxLandings)]
}
