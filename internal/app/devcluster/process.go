package devcluster

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/internal/sys/lockfile"
)

// maxLogTailBytes bounds how much of a log an error quotes.
const maxLogTailBytes = 2000

// A Process is one node or sealer, and an entry of processes.json.
type Process struct {
	Name     string   `json:"name"`
	Role     pki.Role `json:"role"`
	PID      int      `json:"pid"`
	URL      string   `json:"url"`
	WriteURL string   `json:"write_url,omitempty"`
	DataDir  string   `json:"data_dir"`
	Log      string   `json:"log"`
	Command  []string `json:"command"`

	Folder *registry.Process `json:"-"`

	cluster *Cluster
	child   *os.Process
	ended   chan struct{} // closed while it is not running
}

func newProcess(c *Cluster, f *registry.Process, command []string) *Process {
	name := f.Self.ID.String()
	p := &Process{
		Name: name, Role: f.Role(), URL: f.Self.URL, WriteURL: f.Self.WriteURL, DataDir: f.Path(registry.DataDir),
		Log: filepath.Join(c.Dir, logsDir, name+".log"), Command: command,
		Folder: f, cluster: c, ended: make(chan struct{}),
	}
	close(p.ended)
	return p
}

// Start starts a process that has ended, and does not wait for it to be ready.
func (p *Process) Start() error {
	if err := p.spawn(); err != nil {
		return err
	}
	return p.cluster.writeProcesses()
}

func (p *Process) spawn() error {
	if p.Running() {
		return fmt.Errorf("%s is already running", p.Name)
	}
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	c := p.cluster
	cmd := daemon.Child(c.ctx, p.Command, log)
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	ended := make(chan struct{})
	c.mu.Lock()
	p.PID, p.child, p.ended = cmd.Process.Pid, cmd.Process, ended
	c.mu.Unlock()
	go func() {
		defer close(ended)
		if err := cmd.Wait(); c.exited != nil && c.ctx.Err() == nil {
			c.exited(p, err)
		}
	}()
	return nil
}

func (p *Process) state() (child *os.Process, ended <-chan struct{}) {
	p.cluster.mu.Lock()
	defer p.cluster.mu.Unlock()
	return p.child, p.ended
}

// Running reports whether the run that the Cluster last started is alive. A paused one is.
func (p *Process) Running() bool {
	_, ended := p.state()
	select {
	case <-ended:
		return false
	default:
		return true
	}
}

func (p *Process) wait() {
	_, ended := p.state()
	<-ended
}

// signal does nothing to a process that has ended.
func (p *Process) signal(s syscall.Signal) {
	if child, _ := p.state(); child != nil {
		_ = child.Signal(s)
	}
}

// Kill ends the process as kill -9 does, and waits until it has gone.
func (p *Process) Kill() {
	p.signal(syscall.SIGKILL)
	p.wait()
}

// Pause freezes the process, with its connections open.
func (p *Process) Pause() { p.signal(syscall.SIGSTOP) }

// Resume wakes a paused process.
func (p *Process) Resume() { p.signal(syscall.SIGCONT) }

// stopStray stops a run that someone else started from Command. Only a run of
// this very process can hold its folder's lock.
func (p *Process) stopStray() {
	deadline := time.Now().Add(daemon.StopTimeout)
	for asked := 0; ; time.Sleep(pollInterval) {
		switch pid := lockfile.Holder(p.Folder.Dir); {
		case pid == 0:
			return
		case time.Now().After(deadline):
			_ = syscall.Kill(pid, syscall.SIGKILL)
			return
		case pid != asked:
			_ = daemon.Terminate(pid)
			asked = pid
		}
	}
}

// LogTail returns the last lines that the process printed.
func (p *Process) LogTail() string {
	log, err := os.ReadFile(p.Log)
	if err != nil {
		return err.Error()
	}
	if len(log) > maxLogTailBytes {
		_, log, _ = bytes.Cut(log[len(log)-maxLogTailBytes:], []byte("\n"))
	}
	return string(bytes.TrimSpace(log))
}
