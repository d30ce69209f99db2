package chaos

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/sealer/chronicle"
)

// This file holds the faults that only sealers can have.

// wrongClock runs a sealer with its clock hours or days out, and restarts the
// others in turn, so that it gets the chance to lead.
func (r *runner) wrongClock() error {
	sealers := r.shuffled(r.cluster.Sealers)
	p, offset := sealers[0], r.between(time.Hour, 48*time.Hour).Round(time.Second)
	if r.oneIn(2) {
		offset = -offset
	}
	r.step(fmt.Sprintf("add %v to the clock of", offset), p)
	command := p.Command
	p.Command = append(command[:len(command):len(command)], "--clock-offset="+offset.String())
	defer func() {
		p.Command = command
		r.kill(p)
	}()
	for _, next := range sealers {
		r.kill(next)
		if err := r.heal(); err != nil {
			return err
		}
		if status, err := r.client.Status(r.ctx); err == nil && status.Leader == p.Name {
			r.step("lead with the clock of", p)
			break
		}
	}
	r.hold()
	return nil
}

// oldSealers starts every sealer from an old disk, some epochs before the nodes.
// They must sign nothing. In the end they get their newer disks back.
func (r *runner) oldSealers() error {
	sealers, epoch := r.cluster.Sealers, r.Cluster.Spec.EpochInterval
	var old []string
	for _, p := range sealers {
		copied, err := r.snapshot(p, p.DataDir)
		if err != nil {
			return err
		}
		old = append(old, copied)
	}
	// Each of these waits for a seal, so that the nodes have roots that the copies lack.
	for range 3 {
		if err := r.heal(); err != nil {
			return err
		}
	}
	newest, err := r.client.Root(r.ctx)
	if err != nil {
		return err
	}
	r.kill(r.cluster.Processes()...)
	for i, p := range sealers {
		if err := errors.Join(os.Rename(p.DataDir, p.DataDir+".newer"), r.replaceDisk(p, old[i]), r.start(p)); err != nil {
			return err
		}
		r.expectEnd(p, true) // A leader stops once a node has shown it a newer root.
	}
	r.sleep(maxHold/2 + 3*epoch)
	if err := r.start(r.cluster.Nodes...); err != nil {
		return err
	}
	r.sleep(r.between(maxHold/2, maxHold))
	r.kill(sealers...)
	for _, p := range sealers {
		if err := errors.Join(r.recordLastRoots(p, newest.Epoch), r.replaceDisk(p, p.DataDir+".newer")); err != nil {
			return err
		}
	}
	return nil
}

// recordLastRoots shows the checker the roots up to last on a dead sealer's disk. Nodes
// pass on no root that is older than their own, so clients would not see those.
func (r *runner) recordLastRoots(p process, last uint64) error {
	const few = 8
	roots, err := chronicle.OpenRoots(vfs.Default, filepath.Join(p.DataDir, "roots"), r.client.Verifier().Key)
	if err != nil {
		return err
	}
	for epoch := last - min(last, few); epoch <= last; epoch++ {
		if signed, err := roots.SignedRoot(epoch); err == nil {
			r.recorder.NoteRoot(p.Name, epoch, signed)
		}
	}
	return roots.Close()
}
