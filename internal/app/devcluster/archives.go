package devcluster

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/shardroot/shardroot/internal/app/operator"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/userfile"
)

// ArchivePorts is how many ports an archive takes.
const ArchivePorts = 2

// ValidateArchives returns why no cluster, new or reopened, can have the archives that o says.
func (o *Options) ValidateArchives() error {
	const most = 64
	if o.Archives < 0 || o.Archives > most {
		return fmt.Errorf("a local cluster has 0 to %d archives", most)
	}
	return nil
}

func (c *Cluster) operator(ctx context.Context) (*operator.Operator, error) {
	config, err := c.foundersConfig()
	if err != nil {
		return nil, err
	}
	credential, err := userfile.ReadText(filepath.Join(c.RegistryDir(), registry.OperatorFile))
	if err != nil {
		return nil, err
	}
	return operator.Open(ctx, config, credential)
}

// addArchives starts archives of all keys until there are as many as o says. They take the ports after the others'.
func (c *Cluster) addArchives(ctx context.Context, o Options) error {
	if len(c.Archives) >= o.Archives {
		return nil
	}
	for m := c.Spec.Machines[0]; len(c.Archives) < o.Archives; {
		port := m.Port + m.Ports() + ArchivePorts*len(c.Archives)
		if o.Port != m.Port {
			port = FreePorts(ArchivePorts)
		}
		if _, err := c.AddArchive(ctx, port, wire.KeyRange{}); err != nil {
			return err
		}
	}
	return c.WaitReady(ctx)
}

// AddArchive has an archive join, and starts it with the same flags as the nodes. It does not wait for it to be ready.
func (c *Cluster) AddArchive(ctx context.Context, port int, keys wire.KeyRange) (*Process, error) {
	if err := checkPorts(port, ArchivePorts); err != nil {
		return nil, err
	}
	place, err := registry.Machine{Host: host, Port: port}.Place(wire.NewArchive)
	if err != nil {
		return nil, err
	}
	place.Domain = place.Addr // As the others do, it stands for a machine of its own.
	op, err := c.operator(ctx)
	if err != nil {
		return nil, err
	}
	invitation, err := op.InviteArchive(ctx, place, keys, time.Hour)
	if err != nil {
		return nil, err
	}
	folder, err := operator.Join(ctx, invitation, c.MachineDir(), false)
	if err != nil {
		return nil, err
	}
	like := c.Nodes[0]
	command := slices.Clone(like.Command)
	command[1], command[slices.Index(command, like.Folder.Dir)] = string(folder.Role()), folder.Dir
	if i := slices.Index(command, "--pprof-port"); i >= 0 {
		command[i+1] = strconv.Itoa(c.profilePort + len(c.Processes()))
	}
	p := newProcess(c, folder, command)
	c.mu.Lock()
	c.Archives = append(slices.Clip(c.Archives), p)
	c.mu.Unlock()
	return p, p.Start()
}
