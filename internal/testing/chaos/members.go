package chaos

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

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
	machine.Port += machine.Ports() + r.joins*registry.Machine{Nodes: 1}.Ports()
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
	err = r.amend("remove", old, wire.Amendment{Remove: old.Folder.Self.ID, Force: true})
	if err == nil {
		err = r.cluster.DropNode(old)
	} else if keepsEpochBefore(err, r.keptFrom) {
		r.step("keep, for an epoch that earlier faults took from the others,", old)
		err = nil
	}
	if err != nil {
		return err
	}
	return r.storm()
}

// keepsEpochBefore reports whether err refuses a removal for the last copy of an epoch before end.
func keepsEpochBefore(err error, end uint64) bool {
	var shard, epoch uint64
	_, rest, _ := strings.Cut(err.Error(), "may have the last copy")
	_, unread := fmt.Sscanf(rest, " of shard %d as of epoch %d", &shard, &epoch)
	return unread == nil && epoch < end
}
