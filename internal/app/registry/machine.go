package registry

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/shardroot/shardroot/internal/format/wire"
)

// This file finds the processes in a machine's folder.

// ReadMachine reads the folders of all the processes of one machine, nodes first.
// It fails if one has a process's name and no content, as when its volume is not mounted.
func ReadMachine(dir string) ([]*Process, error) {
	processes, absent, err := readMachine(dir)
	if err == nil && len(absent) > 0 {
		p := absent[0]
		return nil, fmt.Errorf("%v cannot run, since %s has no readable %s: mount its volume, or delete the folder if %v was removed or replaced", p.Self.ID, p.Dir, processFile, p.Self.ID)
	}
	return processes, err
}

// ExpectedOn is ReadMachine for a supervisor, which runs the rest while one folder is
// without its content. That process has only its Dir and its ID.
func ExpectedOn(dir string) ([]*Process, error) {
	processes, absent, err := readMachine(dir)
	return nodesFirst(append(processes, absent...)), err
}

func readMachine(dir string) (processes, absent []*Process, err error) {
	if processes, absent, err = readProcesses(dir); err == nil && len(processes)+len(absent) == 0 {
		err = fmt.Errorf("%s holds no node or sealer; init writes a folder for each machine under %s/", dir, machinesDir)
	}
	return processes, absent, err
}

// readProcesses passes over hidden folders, which are those of unfinished joins, and
// over whatever has neither a process's name nor its file, such as lost+found.
func readProcesses(dir string) (processes, absent []*Process, _ error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, nil, err
	}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ".") {
			continue
		}
		folder := filepath.Join(dir, entry.Name())
		_, err := os.Stat(filepath.Join(folder, processFile))
		if id, unnamed := wire.ParsePeer(entry.Name()); err != nil && unnamed == nil {
			absent = append(absent, &Process{Dir: folder, Self: wire.PeerInfo{ID: id}})
			continue
		} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOTDIR) {
			continue
		}
		p, err := ReadProcess(folder)
		if err != nil {
			return nil, nil, err
		}
		processes = append(processes, p)
	}
	return nodesFirst(processes), absent, nil
}

func nodesFirst(processes []*Process) []*Process {
	slices.SortFunc(processes, func(a, b *Process) int { return cmp.Compare(a.Self.ID, b.Self.ID) })
	return processes
}
