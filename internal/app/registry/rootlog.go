package registry

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/shardroot/shardroot/internal/sys/userfile"
	"github.com/shardroot/shardroot/verify"
)

// This file keeps the processes of a root log that has ended from running, also where a recovery's folders were copied over theirs (B12).

const (
	// handedOverFile says, by being there, that a process has been shown the end of its root log.
	handedOverFile = "handed-over"
	// logFilePrefix and a root log's number name a file in each folder that Restore writes. No earlier
	// folder has that name, so the file arrives even by a copy that replaces nothing.
	logFilePrefix = "root-log-"
)

// ErrHandedOver ends a process whose registry has gone on without it.
var ErrHandedOver = errors.New("the registry has been restored on another cluster, so whatever this one seals is lost")

// MarkHandedOver records that in the process's folder.
func (p *Process) MarkHandedOver() error {
	return userfile.Replace(p.Path(handedOverFile), []byte(ErrHandedOver.Error()+"\n"), 0o644)
}

func (p *Process) markLog(log uint64) error {
	return os.WriteFile(p.Path(fmt.Sprint(logFilePrefix, log)), fmt.Appendf(nil, "A recovery wrote this folder for root log %d. No earlier log's process runs in it.\n", log), 0o644)
}

// logs returns the root log of the process's keys, and the latest for which any of its folder was written. known spares the parsing of a key.
func (p *Process) logs(known map[string]uint64) (own, latest uint64, _ error) {
	own, parsed := known[string(p.Settings.RegistryKey)]
	if !parsed {
		key, err := verify.ParseRegistryKey(p.Settings.RegistryKey)
		if err != nil {
			return 0, 0, fmt.Errorf("%s is damaged: %w", p.Path(processFile), err)
		}
		own, known[string(p.Settings.RegistryKey)] = key.Log(), key.Log()
	}
	entries, err := os.ReadDir(p.Dir)
	for _, entry := range entries {
		if digits, ok := strings.CutPrefix(entry.Name(), logFilePrefix); ok {
			log, _ := strconv.ParseUint(digits, 10, 64) // Any other name gives zero.
			latest = max(latest, log)
		}
	}
	return own, max(own, latest), err
}

// CheckLog returns an error that wraps ErrHandedOver if the process's folder shows that its root log has ended.
func (p *Process) CheckLog() error {
	if _, err := os.Lstat(p.Path(handedOverFile)); err == nil {
		return fmt.Errorf("%w: move %s away", ErrHandedOver, p.Dir)
	}
	own, latest, err := p.logs(map[string]uint64{})
	if own < latest {
		return errTwoLogs(p, own, latest)
	}
	return err
}

func errTwoLogs(p *Process, own, latest uint64) error {
	return fmt.Errorf("%s is of root log %d, but its machine's folder also has files of root log %d: %w; "+
		"move the machine's whole folder away, and then copy or join again into an empty one", p.Dir, own, latest, ErrHandedOver)
}

// checkOneLog refuses a machine's processes if one is of an earlier root log than any of their files.
func checkOneLog(processes []*Process) error {
	known, logs, latest := map[string]uint64{}, map[*Process]uint64{}, uint64(0)
	for _, p := range processes {
		// One that cannot be read fails at its own start, and the others run.
		if own, shown, err := p.logs(known); err == nil {
			logs[p], latest = own, max(latest, shown)
		}
	}
	for _, p := range processes {
		if own, read := logs[p]; read && own < latest {
			return errTwoLogs(p, own, latest)
		}
	}
	return nil
}

// checkJoinable refuses to put a process of one root log beside those of another.
func checkJoinable(others []*Process, log uint64) error {
	known := map[string]uint64{}
	for _, p := range others {
		if own, latest, err := p.logs(known); err == nil && own < log {
			return fmt.Errorf("%s is of root log %d, and the invitation is for root log %d: %w; move that folder elsewhere, and repeat this command", p.Dir, own, log, ErrHandedOver)
		} else if err == nil && latest > log {
			return fmt.Errorf("%s is of root log %d, and the invitation is for root log %d: %w; ask the recovered registry for an invitation", p.Dir, latest, log, ErrHandedOver)
		}
	}
	return nil
}
