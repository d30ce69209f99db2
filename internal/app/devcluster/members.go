package devcluster

import (
	"os"
	"slices"

	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// MachineDir returns the folder that holds each process's own.
func (c *Cluster) MachineDir() string { return c.Spec.MachineDir(c.RegistryDir(), 0) }

// AddNode takes in a node that has joined the registry, with the same flags as
// the others. It does not start it.
func (c *Cluster) AddNode(folder *registry.Process) *Process {
	like := c.Nodes[0]
	command := slices.Clone(like.Command)
	command[slices.Index(command, like.Folder.Dir)] = folder.Dir
	p := newProcess(c, folder, command)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Nodes = append(slices.Clip(c.Nodes), p)
	return p
}

// DropNode forgets a node that has ended, and deletes its folder.
func (c *Cluster) DropNode(p *Process) error {
	c.mu.Lock()
	c.Nodes = slices.DeleteFunc(slices.Clone(c.Nodes), func(other *Process) bool { return other == p })
	c.mu.Unlock()
	if err := c.writeProcesses(); err != nil {
		return err
	}
	return os.RemoveAll(p.Folder.Dir)
}

// addrOf returns a process's peer address, or "" if the cluster has no such process.
func (c *Cluster) addrOf(id wire.Peer) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.Processes() {
		if p.Folder.Self.ID == id {
			return p.Folder.Self.Addr
		}
	}
	return ""
}
