package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/registry"
)

const (
	steadyTime   = 16 * time.Second
	pauseTime    = 8 * time.Second
	patience     = 150 * time.Second
	pollInterval = 100 * time.Millisecond
	// Sealing counts as whole once wholeEpochs in a row reach every node and nearly every shard has a cut.
	wholeEpochs = 2
)

// A driver runs the sealers and the crowds, and gathers what the crowds see.
type driver struct {
	ctx      context.Context
	spec     *registry.Spec
	folders  []*registry.Process
	commands [][]string
	sealers  []*exec.Cmd
	crowds   []*exec.Cmd
	inputs   []io.Writer
	done     chan struct{}
	away     bool // some stand-ins are

	mu     sync.Mutex
	epochs []*event // ascending
}

func drive(ctx context.Context, spec *registry.Spec) (err error) {
	d := &driver{ctx: ctx, spec: spec, sealers: make([]*exec.Cmd, sealerCount), done: make(chan struct{}, partsOf(spec))}
	if d.folders, err = readSealers(*dir, spec); err != nil {
		return err
	}
	d.commands = daemon.CommandLines(*binary, d.folders, daemon.Resources{Cores: *cores, MemoryBytes: 4 << 30}, *profile)
	defer d.killAll()
	actions := map[string]func() error{
		"steady":  func() error { time.Sleep(steadyTime); return nil },
		"map":     func() error { return d.tell(mapCommand) },
		"leave":   func() error { d.away = true; return d.tell(leaveCommand) },
		"return":  func() error { d.away = false; return d.tell(returnCommand) },
		"kill":    d.killLeader,
		"pause":   d.pauseFollower,
		"restart": func() error { return errors.Join(d.stopSealers(), d.tell(restartCommand), d.startSealers()) },
		"found":   func() error { return errors.Join(d.startSealers(), d.tell(foundCommand)) },
	}
	for name := range strings.SplitSeq(*steps, ",") {
		if actions[name] == nil {
			return fmt.Errorf("there is no step %q", name)
		}
		if name == "found" {
			if err := d.loadCrowds(); err != nil {
				return err
			}
		}
		if err := d.measure(name, actions[name]); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		// A sealer that a step has killed comes back before the next.
		if err := d.startSealers(); err != nil {
			return err
		}
		if err := d.awaitWhole(time.Now()); err != nil {
			return err
		}
	}
	return nil
}

// pinned keeps a command to some cores, if the machine has enough for each sealer to have its own.
func pinned(first, end int, command []string) []string {
	if runtime.NumCPU() <= sealerCount**cores {
		return command
	}
	return append([]string{"taskset", "-c", fmt.Sprintf("%d-%d", first, end-1)}, command...)
}

func kill(cmd *exec.Cmd) {
	if cmd != nil {
		_, _ = cmd.Process.Kill(), cmd.Wait() // Wait reports the kill.
	}
}

func (d *driver) killAll() {
	for _, cmd := range slices.Concat(d.sealers, d.crowds) {
		kill(cmd)
	}
	clear(d.sealers)
	d.crowds, d.inputs = nil, nil
}

// stopSealers kills them all, and leaves them off for some time.
func (d *driver) stopSealers() error {
	for _, cmd := range d.sealers {
		kill(cmd)
	}
	clear(d.sealers)
	time.Sleep(pauseTime)
	return nil
}

func (d *driver) startSealers() error {
	for i, command := range d.commands {
		if d.sealers[i] != nil {
			continue
		}
		log, err := os.OpenFile(filepath.Join(*dir, d.folders[i].Self.ID.String()+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
		if err != nil {
			return err
		}
		cmd := daemon.Child(d.ctx, pinned(i**cores, (i+1)**cores, command), log)
		if err := errors.Join(cmd.Start(), log.Close()); err != nil {
			return err
		}
		d.sealers[i] = cmd
	}
	return nil
}

// loadCrowds kills everything, and gets new stand-ins ready to start.
func (d *driver) loadCrowds() error {
	d.killAll()
	run := strconv.FormatInt(time.Now().Unix(), 10)
	for part := range partsOf(d.spec) {
		command := []string{os.Args[0], "-dir", *dir, "-part", strconv.Itoa(part), "-run", run}
		cmd := daemon.Child(d.ctx, pinned(sealerCount**cores, runtime.NumCPU(), command), os.Stderr)
		// With more threads, a crowd spends most of its time waking them.
		cmd.Stdout, cmd.Env = nil, append(os.Environ(), "GOMAXPROCS=1", "GOGC=200")
		in, inErr := cmd.StdinPipe()
		out, outErr := cmd.StdoutPipe()
		if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
			return err
		}
		d.crowds, d.inputs = append(d.crowds, cmd), append(d.inputs, in)
		go d.listen(json.NewDecoder(out))
	}
	return d.awaitDone()
}

func (d *driver) listen(events *json.Decoder) {
	for {
		var e event
		if events.Decode(&e) != nil {
			return
		}
		if e.Done {
			d.done <- struct{}{}
			continue
		}
		d.mu.Lock()
		i, found := slices.BinarySearchFunc(d.epochs, e.Epoch, func(e *event, epoch uint64) int { return int(e.Epoch) - int(epoch) })
		if found {
			d.epochs[i].Cuts += e.Cuts
			d.epochs[i].DelaysMs = append(d.epochs[i].DelaysMs, e.DelaysMs...)
		} else {
			d.epochs = slices.Insert(d.epochs, i, &e)
		}
		d.mu.Unlock()
	}
}

func (d *driver) awaitDone() error {
	limit := time.After(patience)
	for range d.crowds {
		select {
		case <-d.done:
		case <-limit:
			return errors.New("the stand-ins did not finish")
		}
	}
	return nil
}

func (d *driver) tell(command string) error {
	for _, in := range d.inputs {
		if _, err := fmt.Fprintln(in, command); err != nil {
			return err
		}
	}
	return d.awaitDone()
}

func (d *driver) find(leading bool) (int, error) {
	if i := slices.IndexFunc(d.survey(), func(r reading) bool { return r != nil && r.leads() == leading }); i >= 0 {
		return i, nil
	}
	return 0, errors.New("no sealer has the wanted role")
}

func (d *driver) killLeader() error {
	i, err := d.find(true)
	if err == nil {
		kill(d.sealers[i])
		d.sealers[i] = nil
	}
	return err
}

func (d *driver) pauseFollower() error {
	i, err := d.find(false)
	if err != nil {
		return err
	}
	d.mu.Lock()
	at := d.epochs[len(d.epochs)-1].SealedAt.Add(d.spec.EpochInterval + d.spec.EpochInterval*time.Duration(*pauseAt)/100)
	d.mu.Unlock()
	time.Sleep(time.Until(at))
	err = d.sealers[i].Process.Signal(syscall.SIGSTOP)
	time.Sleep(pauseTime)
	return errors.Join(err, d.sealers[i].Process.Signal(syscall.SIGCONT))
}

func (d *driver) whole(e *event) bool {
	if d.away { // 3% of the shards then lack two members.
		return e.Cuts >= d.spec.Shards*96/100
	}
	return len(e.DelaysMs) == nodesOf(d.spec) && e.Cuts >= d.spec.Shards*99/100
}

// awaitWhole waits until sealing is whole in epochs after a given time.
func (d *driver) awaitWhole(after time.Time) error {
	for ; time.Since(after) < patience; time.Sleep(pollInterval) {
		d.mu.Lock()
		run := 0
		for _, e := range d.epochs {
			if run++; e.SealedAt.Before(after) || !d.whole(e) {
				run = 0
			}
		}
		d.mu.Unlock()
		if run >= wholeEpochs {
			return nil
		}
	}
	return fmt.Errorf("sealing was not whole within %v", patience)
}
