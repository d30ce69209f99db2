// Package devcluster runs a registry as separate processes on one machine's
// loopback, for the dev and demo commands, for fault runs and for tests.
//
//	client.json      a client's config
//	operator.pem     a link to the registry's, as is authority.pem
//	processes.json   the processes, and the command that starts each again
//	logs/            what each one printed
//	registry/        the registry's folder, with each process's data inside
package devcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sys/durable"
	"github.com/shardroot/shardroot/internal/sys/lockfile"
	"github.com/shardroot/shardroot/internal/testing/netfault"
)

const (
	host          = "127.0.0.1"
	registryDir   = "registry"
	logsDir       = "logs"
	processesFile = "processes.json"
)

// The size of a cluster unless another is chosen. It has more nodes than a
// shard has replicas, so that none holds the whole state.
const (
	DefaultNodes   = 5
	DefaultSealers = 3
)

// Options say what to run.
type Options struct {
	Dir    string
	Binary string // the shardroot program

	// These matter only if Dir holds no cluster yet. Spec's machines are ignored,
	// and a zero Port means any free ones.
	Spec                 registry.Spec
	Nodes, Sealers, Port int
	// Archives is the least number of archives to run, also in a cluster that is reopened.
	Archives int
	// Signed leaves out what lets curl write with the first publisher's credential.
	Signed   bool
	Progress func(done, total int) // of the opening key; may be nil

	// Resources are each process's, in place of an equal share of the machine.
	daemon.Resources
	// ProfilePort, unless zero, is the first of one pprof port for each process.
	ProfilePort int
	// Partitions sends the traffic among processes through Cluster.Network.
	Partitions bool
	// Exited, unless nil, is told when a process ends before Close.
	Exited func(p *Process, err error)
	// Lost is the operator's word to the sealers, as serve takes it.
	Lost []wire.Peer
	// Stalled, unless nil, is told now and then what a sealer waits for, while the cluster does not become ready.
	Stalled func(p *Process, err error)
}

// A Cluster is a registry's processes. It restarts none by itself.
type Cluster struct {
	Dir            string
	Spec           registry.Spec
	Nodes, Sealers []*Process // in order of their numbers
	Archives       []*Process
	Network        *netfault.Proxy // nil without Options.Partitions

	ctx         context.Context // ends at Close, which stops every child
	stop        context.CancelFunc
	exited      func(*Process, error)
	stalled     func(*Process, error)
	lock        io.Closer
	profilePort int
	mu          sync.Mutex // guards each Process's PID and ended, changes to Nodes, and processes.json
}

// ReadSpec returns how the cluster in dir was created, or fs.ErrNotExist.
func ReadSpec(dir string) (registry.Spec, error) {
	return registry.ReadSpec(filepath.Join(dir, registryDir))
}

// Start creates or reopens a cluster, and returns once every shard takes
// writes. Only the start is bounded by ctx: the cluster runs until Close.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	dir, err := filepath.Abs(o.Dir)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(dir, logsDir), 0o700); err != nil {
		return nil, err
	}
	c := &Cluster{Dir: dir, exited: o.Exited, stalled: o.Stalled, profilePort: o.ProfilePort}
	if c.lock, err = lockfile.Lock(dir); err != nil {
		return nil, fmt.Errorf("a cluster is already running here: %w", err)
	}
	c.ctx, c.stop = context.WithCancel(context.Background())
	if err := c.start(ctx, o); err != nil {
		c.close(false)
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context, o Options) error {
	if _, err := os.Stat(c.RegistryDir()); errors.Is(err, fs.ErrNotExist) {
		if err := c.create(ctx, o); err != nil {
			return err
		}
	}
	if err := c.load(o); err != nil {
		return err
	}
	if err := checkPorts(c.Spec.Machines[0].Port, c.Spec.Machines[0].Ports()); err != nil {
		return err
	}
	// These folders are the only ones, so a cluster that was stopped before its first root may still start.
	for _, p := range c.Sealers {
		if err := p.Folder.AllowFirstStart(time.Now()); err != nil && !errors.Is(err, registry.ErrStarted) {
			return err
		}
	}
	for _, p := range slices.Concat(c.Sealers, c.Nodes, c.Archives) {
		if err := p.spawn(); err != nil {
			return err
		}
	}
	if err := c.writeProcesses(); err != nil {
		return err
	}
	if err := c.WaitReady(ctx); err != nil {
		return err
	}
	if err := c.addArchives(ctx, o); err != nil || c.Spec.UnsignedFounder || o.Signed {
		return err
	}
	return c.allowCurl(ctx)
}

// allowCurl lets the first publisher write without signing, in a cluster that was
// made without that, as v0.1.0 made them.
func (c *Cluster) allowCurl(ctx context.Context) error {
	config, err := c.foundersConfig()
	if err != nil {
		return err
	}
	cert, err := pki.ParseCertificate([]byte(config.Certificate))
	if err != nil {
		return err
	}
	op, err := c.operator(ctx)
	if err == nil {
		_, err = op.Amend(ctx, wire.Amendment{Unsigned: [][]byte{cert.Raw}})
	}
	return err
}

// Validate returns why no new cluster can be made as o says, or nil.
func (o *Options) Validate() error {
	spec := o.newSpec()
	return errors.Join(spec.Validate(), o.ValidateArchives())
}

func (o *Options) newSpec() registry.Spec {
	spec := o.Spec
	m := registry.Machine{Host: host, Port: o.Port, Nodes: o.Nodes, Sealers: o.Sealers}
	if m.Port == 0 {
		m.Port = FreePorts(m.Ports())
	}
	spec.Machines, spec.DomainPerProcess, spec.UnsignedFounder = []registry.Machine{m}, true, !o.Signed
	return spec
}

// create makes the registry beside its place and then moves it in, so that an
// interrupted start leaves nothing that could be taken for one.
func (c *Cluster) create(ctx context.Context, o Options) error {
	spec := o.newSpec()
	if err := checkPorts(spec.Machines[0].Port, spec.Machines[0].Ports()); err != nil {
		return err
	}
	unfinished := c.RegistryDir() + ".unfinished"
	if err := os.RemoveAll(unfinished); err != nil {
		return err
	}
	if _, err := registry.Create(ctx, unfinished, spec, o.Progress); err != nil {
		return err
	}
	if spec.Sample != nil {
		if err := durable.WriteFile(vfs.Default, filepath.Join(unfinished, sampleFile), digestOf(spec.Sample)); err != nil {
			return err
		}
	}
	return os.Rename(unfinished, c.RegistryDir())
}

// load reads the registry's folder, and writes the client's config beside it.
func (c *Cluster) load(o Options) (err error) {
	if c.Spec, err = ReadSpec(c.Dir); err != nil {
		return err
	}
	if len(c.Spec.Machines) != 1 {
		return fmt.Errorf("%s is a registry for %d machines, not a local cluster", c.RegistryDir(), len(c.Spec.Machines))
	}
	folders, err := registry.ReadMachine(c.MachineDir())
	if err != nil {
		return err
	}
	if o.Partitions {
		if c.Network, err = netfault.Start(c.addrOf); err != nil {
			return err
		}
	}
	for i, command := range daemon.CommandLines(o.Binary, folders, o.Resources, o.ProfilePort) {
		f := folders[i]
		if c.Network != nil {
			command = append(command, "--peer-proxy", c.Network.Addr())
		}
		if len(o.Lost) > 0 && f.Self.ID.IsSealer() {
			command = append(command, "--lost="+wire.Names(o.Lost))
		}
		if p := newProcess(c, f, command); f.Self.ID.IsSealer() {
			c.Sealers = append(c.Sealers, p)
		} else if f.Self.ID.IsArchive() {
			c.Archives = append(c.Archives, p)
		} else {
			c.Nodes = append(c.Nodes, p)
		}
	}
	for _, name := range []string{registry.OperatorFile, registry.AuthorityFile} {
		if err := os.Symlink(filepath.Join(registryDir, name), filepath.Join(c.Dir, name)); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return c.writeConfig()
}

// RegistryDir returns the registry's folder, as init would have written it.
func (c *Cluster) RegistryDir() string { return filepath.Join(c.Dir, registryDir) }

// ConfigPath returns the path of a client's config that can write.
func (c *Cluster) ConfigPath() string { return filepath.Join(c.Dir, registry.ClientFile) }

// Processes returns the nodes, then the sealers, and then the archives.
func (c *Cluster) Processes() []*Process { return slices.Concat(c.Nodes, c.Sealers, c.Archives) }

// writeProcesses replaces processes.json in one step, since scripts may be reading it.
func (c *Cluster) writeProcesses() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	data, err := json.MarshalIndent(c.Processes(), "", "  ")
	if err != nil {
		return err
	}
	return durable.Replace(vfs.Default, filepath.Join(c.Dir, processesFile), append(data, '\n'))
}

// Close stops every process and waits for it, paused ones and those that were
// started again by hand included. The folder stays.
func (c *Cluster) Close() { c.close(true) }

func (c *Cluster) close(strays bool) {
	c.stop()
	var stopping sync.WaitGroup
	for _, p := range c.Processes() {
		stopping.Go(func() {
			if p.wait(); strays {
				p.stopStray()
			}
		})
	}
	stopping.Wait()
	if c.Network != nil {
		c.Network.Close()
	}
	c.lock.Close()
}
