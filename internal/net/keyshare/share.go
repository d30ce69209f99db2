package keyshare

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/shardroot/shardroot/internal/crypto/scheme"
	"github.com/shardroot/shardroot/internal/crypto/setup"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/priority"
	"github.com/shardroot/shardroot/internal/sys/wait"
)

// This file keeps a sealer's share whole. The key's secrets are gone, so a slice
// that all its custodians lose can never be made again.

const (
	// scrubGap is the least time between two slices of the scrub. Large ones get slotGap for each
	// slot, unless a pass would then take over scrubPass. A small key is otherwise read every minute.
	scrubGap, slotGap, scrubPass = time.Second, 5 * time.Millisecond, time.Hour
	// After a start the whole share is read, which may be 15 GB. After each slice the check rests for restFactor
	// times what the process has computed meanwhile, on up to restCores. A busy sealer thus keeps
	// most of its disk for its log.
	restFactor, restCores = 3, 2
	// Shorter rests than minRest add up until then.
	minRest = 10 * time.Millisecond
)

// A share is what this process has found of each slice that it has checked.
type share struct {
	mu    sync.Mutex
	found map[uint32]finding
}

// A finding with neither part is that of an intact slice.
type finding struct {
	lack wire.Lack
	lost bool // every sealer has said that it lacks the slice
}

// wanting returns the slices of the share that are unchecked, or that somebody may yet supply.
func (h *Holder) wanting() (shards []uint32, lack wire.Lack) {
	h.share.mu.Lock()
	defer h.share.mu.Unlock()
	for shard := range uint32(h.folder.Load().Manifest().Params.Shards()) {
		found, checked := h.share.found[shard]
		if !checked {
			found.lack.What = "unchecked"
		}
		if found.lack.What != "" && h.keeps(shard) {
			shards, lack = append(shards, shard), lack.And(found.lack)
		}
	}
	return shards, lack
}

// Lack says what is missing from a sealer's share, and not known to be lost. It follows Open.
func (h *Holder) Lack() wire.Lack {
	shards, lack := h.wanting()
	if len(shards) > 0 {
		lack.What = fmt.Sprintf("it has yet to check or fetch %d slices of the opening key", len(shards))
	}
	return lack
}

// Lost returns how many slices of the share no sealer has.
func (h *Holder) Lost() (count int) {
	h.share.mu.Lock()
	defer h.share.mu.Unlock()
	for _, found := range h.share.found {
		if found.lost {
			count++
		}
	}
	return count
}

// check reads a slice, fetches it if need be, and notes the outcome. A slice that is lost is no error.
func (h *Holder) check(shard uint32) error {
	var found finding
	err := h.folder.Load().Ensure(shard)
	if err != nil {
		found.lack.What = err.Error()
	}
	if unsupplied, ok := errors.AsType[*unsuppliedError](err); ok && errors.Is(err, setup.ErrNotHeld) {
		found = finding{wire.Lacking(err.Error(), unsupplied.sources), len(unsupplied.sources) == 0}
	}
	h.share.mu.Lock()
	defer h.share.mu.Unlock()
	if found.lost && !h.share.found[shard].lost {
		h.log.Error("no sealer has a slice of the opening key; copy it from a first folder or a node", "shard", shard)
	}
	if h.share.found == nil {
		h.share.found = map[uint32]finding{}
	}
	if h.share.found[shard] = found; found.lost {
		return nil
	}
	return err
}

// Complete checks each slice of a sealer's share, and returns once it has all that any
// sealer has. One that cannot be fetched holds up no other. It follows Open.
func (h *Holder) Complete(ctx context.Context) {
	logged, owed := time.Now(), time.Duration(0)
	for shards, _ := h.wanting(); len(shards) > 0 && ctx.Err() == nil; shards, _ = h.wanting() {
		for _, shard := range shards {
			began, computed := time.Now(), priority.ProcessCPU()
			err := h.check(shard)
			h.folder.Load().Uncache(shard) // It would push the chronicle out of the system's cache.
			owed += restFactor * min(priority.ProcessCPU()-computed, restCores*time.Since(began))
			if err != nil && !h.rest(ctx, "the opening key", err, &logged) {
				return
			}
			if owed >= minRest {
				if !wait.For(ctx, min(owed, scrubGap)) {
					return
				}
				owed = 0
			}
		}
	}
}

// Keep completes a sealer's share, and then scrubs it until ctx ends.
func (h *Holder) Keep(ctx context.Context) {
	if h.Complete(ctx); ctx.Err() == nil && h.Lost() == 0 {
		h.log.Info("holding its share of the opening key")
	}
	folder := h.folder.Load()
	shape := folder.Manifest().Params.Shape
	for step, each := 0, scrubSteps(shape); wait.For(ctx, scrubGap); step = (step + 1) % (each * shape.Shards()) {
		if shard := uint32(step / each); step%each == 0 && h.keeps(shard) {
			folder.Uncache(shard)
			_ = h.check(shard) // Complete tries again, and says why.
		}
		h.Complete(ctx) // The share also grows if two sealers come to be on one machine.
	}
}

// scrubSteps returns how many scrubGaps lie between two slices.
func scrubSteps(shape scheme.Shape) int {
	return int(max(1, min(time.Duration(shape.Slots())*slotGap, scrubPass/time.Duration(shape.Shards()))/scrubGap))
}
