package registry

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file finds the processes in a machine's folder.

// ReadMachine reads the folders of all the processes of one machine, nodes first.
// It fails if one has a process's name and cannot be read, as when its volume is not mounted.
func ReadMachine(dir string) ([]*Process, error) {
	processes, _, err := ExpectedOn(dir)
	if i := slices.IndexFunc(processes, (*Process).isAbsent); i >= 0 {
		return nil, processes[i].Absent
	}
	return processes, err
}

// ExpectedOn is ReadMachine for a supervisor, which runs the rest while one folder is
// missing, unreadable or damaged. That process has only its Dir, its ID and why it is Absent.
//
// Of rival folders, the one that is named after its process runs. The others, such as
// node-1.bak, are copies. Where the names do not decide, it fails. So it does for folders of two root logs.
func ExpectedOn(dir string) (processes, copies []*Process, _ error) {
	all, err := readProcesses(dir)
	if err != nil {
		return nil, nil, err
	} else if len(all) == 0 {
		return nil, nil, fmt.Errorf("%s holds no node or sealer; init writes a folder for each machine under %s/", dir, machinesDir)
	}
	// No wait mends a machine whose folders are all a later release's.
	if !slices.ContainsFunc(all, func(p *Process) bool { return !errors.Is(p.Absent, errLaterFormat) }) {
		return nil, nil, all[0].Absent
	}
	for _, p := range all {
		_, unnamed := wire.ParsePeer(filepath.Base(p.Dir))
		if unnamed != nil && slices.ContainsFunc(all, func(q *Process) bool { return q.hasOwnName() && rivals(p, q) }) {
			copies = append(copies, p)
		} else {
			processes = append(processes, p)
		}
	}
	for _, p := range processes {
		if i := slices.IndexFunc(processes, func(q *Process) bool { return !p.hasOwnName() && q != p && rivals(p, q) }); i >= 0 {
			return nil, nil, fmt.Errorf("%s holds %v and %s holds %v, and only one can run: move the copy out of %s",
				p.Dir, p.Self.ID, processes[i].Dir, processes[i].Self.ID, dir)
		}
	}
	if err := checkOneLog(processes); err != nil {
		return nil, nil, err
	}
	return processes, copies, nil
}

func (p *Process) isAbsent() bool { return p.Absent != nil }

func (p *Process) hasOwnName() bool { return filepath.Base(p.Dir) == p.Self.ID.String() }

// rivals reports whether two folders are of one process, or would race for a port.
func rivals(p, q *Process) bool {
	if p.Self.ID == q.Self.ID && (p.isAbsent() || q.isAbsent() || bytes.Equal(p.Settings.RegistryKey, q.Settings.RegistryKey)) {
		return true
	}
	return slices.ContainsFunc(p.ports(), func(port string) bool { return slices.Contains(q.ports(), port) })
}

func (p *Process) ports() (ports []string) {
	for _, address := range []string{p.Self.Addr, p.Self.URL, p.Self.WriteURL} {
		if i := strings.LastIndexByte(address, ':'); i >= 0 {
			ports = append(ports, address[i+1:])
		}
	}
	return ports
}

// readProcesses passes over hidden folders, which are those of unfinished joins, and
// over whatever has neither a process's name nor its file, such as lost+found.
func readProcesses(dir string) (processes []*Process, _ error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ".") {
			continue
		}
		folder := filepath.Join(dir, entry.Name())
		_, err := os.Stat(filepath.Join(folder, processFile))
		id, unnamed := wire.ParsePeer(entry.Name())
		var p *Process
		switch {
		case err == nil:
			p, err = ReadProcess(folder)
		case unnamed != nil:
			continue
		default:
			err = fmt.Errorf("%v cannot run, since %s has no readable %s: mount its volume, or delete the folder if %[1]v was removed or replaced", id, folder, processFile)
		}
		if err != nil && unnamed != nil {
			return nil, err
		} else if err != nil {
			p = &Process{Dir: folder, Self: wire.PeerInfo{ID: id}, Absent: err}
		}
		processes = append(processes, p)
	}
	slices.SortStableFunc(processes, func(a, b *Process) int { return cmp.Compare(a.Self.ID, b.Self.ID) })
	return processes, nil
}
