package chaos

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/operator"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// operate acts as the registry's operator, on a cluster that is well enough to obey.
func (r *runner) operate(act func(*operator.Operator) error) error {
	credential, err := os.ReadFile(filepath.Join(r.cluster.RegistryDir(), registry.OperatorFile))
	if err != nil {
		return err
	}
	op, err := operator.Open(r.ctx, r.config, credential)
	if err == nil {
		err = act(op)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errStalled, err)
	}
	return nil
}

func (r *runner) amend(what string, p process, a wire.Amendment) error {
	r.step(what, p)
	return r.operate(func(op *operator.Operator) error {
		_, err := op.Amend(r.ctx, a)
		return err
	})
}

// drain moves shards off a node during a storm, and then lets them come back.
func (r *runner) drain() error {
	if len(r.cluster.Nodes) == replicas {
		return r.storm()
	}
	p := r.node()
	if err := r.amend("drain", p, wire.Amendment{Drain: p.Folder.Self.ID}); err != nil {
		return err
	}
	if err := errors.Join(r.storm(), r.heal()); err != nil {
		return err
	}
	return r.amend("stop draining", p, wire.Amendment{Undrain: p.Folder.Self.ID})
}

// replace lets a new node join, and loses an old one for good just before a storm.
func (r *runner) replace() error {
	old := r.node()
	machine := r.cluster.Spec.Machines[0]
	machine.Port += machine.Ports() + len(r.cluster.Archives)*devcluster.ArchivePorts + r.joins*registry.Machine{Nodes: 1}.Ports()
	if r.joins++; r.Cluster.Port == 0 {
		machine.Port = devcluster.FreePorts(registry.Machine{Nodes: 1}.Ports())
	}
	machine.Domain = fmt.Sprint("joined-", r.joins)
	place, err := machine.Place(0)
	if err != nil {
		return err
	}
	var folder *registry.Process
	err = r.operate(func(op *operator.Operator) error {
		invitation, err := op.Invite(r.ctx, place, r.Load.Patience)
		if err == nil {
			folder, err = operator.Join(r.ctx, invitation, r.cluster.MachineDir(), false)
		}
		return err
	})
	if err != nil {
		return err
	}
	joined := r.cluster.AddNode(folder)
	r.step("join", joined)
	if err := r.start(joined); err != nil {
		return err
	}
	r.hold()
	r.kill(old)
	r.config.Seeds = append(r.config.Seeds, joined.URL)
	if err := r.remove(old); err != nil {
		return err
	}
	return r.storm()
}

// remove gives up a dead node. Earlier faults may have taken an epoch from the others, and the
// removal is then rightly refused, but only until that epoch has left the window.
func (r *runner) remove(p process) error {
	removal, spec := wire.Amendment{Remove: p.Folder.Self.ID, Force: true}, r.cluster.Spec
	err := r.amend("remove", p, removal)
	for deadline := time.Now().Add(time.Duration(spec.WindowEpochs) * spec.EpochInterval); err != nil; {
		if !keepsEpochBefore(err, r.keptFrom) || time.Now().After(deadline.Add(r.Load.Patience)) {
			return err
		}
		r.sleep(time.Until(deadline))
		err = r.amend("remove, now that the window has passed,", p, removal)
	}
	return r.cluster.DropNode(p)
}

// keepsEpochBefore reports whether err refuses a removal for the last copy of an epoch before end.
func keepsEpochBefore(err error, end uint64) bool {
	var shard, epoch uint64
	_, rest, _ := strings.Cut(err.Error(), "may have the last copy")
	_, unread := fmt.Sscanf(rest, " of shard %d as of epoch %d", &shard, &epoch)
	return unread == nil && epoch < end
}
