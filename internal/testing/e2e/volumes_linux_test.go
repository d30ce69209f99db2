package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/registry"
)

// awaitMetric waits until a process has a metric above zero, with a label that has text in it.
func awaitMetric(t *testing.T, p *registry.Process, name, text string) {
	t.Helper()
	pattern := regexp.MustCompile(`(?m)^shardroot_` + name + `\{.*` + regexp.QuoteMeta(text) + `.*\} [1-9]`)
	Eventually(t, func() error {
		body, err := daemon.Probe(t.Context(), p.Self.URL+"/metrics")
		if err == nil && !pattern.Match(body) {
			err = fmt.Errorf("%v has no metric like %v", p.Self.ID, pattern)
		}
		return err
	})
}

// withArchive returns a site whose first machine also has an archive, and is stopped. The processes
// are that machine's node, sealer and archive, in some order.
func withArchive(t *testing.T) (*site, []*registry.Process) {
	s := newSite(t)
	stop := Spawn(t, "serve", s.folders[0])
	for _, folder := range s.folders[1:] {
		Spawn(t, "serve", folder)
	}
	awaitMachines(t, s.folders[0])
	s.client = Open(t, s.config)
	invited := Run(t, "", "--config", s.config, "invite", "127.0.0.1", "--archive", "--domain=rack-0", "--port", fmt.Sprint(s.sparePort)).want(t, 0, "")
	succeeds(t, "join", "--no-serve", s.folders[0], strings.TrimSpace(invited.Stdout))
	stop()
	processes, err := registry.ReadMachine(s.folders[0])
	Check(t, err)
	return s, processes
}

func TestAMachineRunsOnWithoutAnyOneOfItsVolumes(t *testing.T) {
	t.Parallel()
	s, processes := withArchive(t)
	for _, missing := range processes {
		for _, left := range []string{"an empty mount point", "an emptied process.json"} {
			aside := filepath.Join(t.TempDir(), "volume")
			Check(t, os.Rename(missing.Dir, aside))
			Check(t, os.Mkdir(missing.Dir, 0o700))
			args := []string{"serve", s.folders[0]}
			if left == "an emptied process.json" {
				Check(t, os.WriteFile(missing.Path("process.json"), nil, 0o600))
				args = append(args, "--lost=node-9")
			}
			stop := Spawn(t, args...)
			for _, p := range processes {
				if p != missing {
					awaitReady(t, p.Self.URL)
					awaitMetric(t, p, "folders_missing", missing.Dir)
				}
			}
			// The volume is mounted late.
			Check(t, os.RemoveAll(missing.Dir))
			Check(t, os.Rename(aside, missing.Dir))
			awaitReady(t, missing.Self.URL)
			stop()
		}
	}
}

func TestADiskThatRefusesWritesIsNamedAndStopsNoOtherProcess(t *testing.T) {
	t.Parallel()
	s, processes := withArchive(t)
	for _, victim := range processes {
		data := victim.Path(registry.DataDir)
		mount := func(flags uintptr, options string) error {
			return syscall.Mount("tmpfs", data, "tmpfs", flags, options)
		}
		Check(t, os.MkdirAll(data, 0o700))
		if err := mount(0, "nr_inodes=100000"); err != nil {
			Lacks(t, "the right to mount", err)
		}
		t.Cleanup(func() { Check(t, syscall.Unmount(data, syscall.MNT_DETACH)) })
		outlast := func() {
			t.Helper()
			awaitMetric(t, victim, "disk_refuses_writes", data)
			for _, p := range processes {
				if p != victim {
					awaitReady(t, p.Self.URL)
				}
			}
			s.works(t)
			awaitMetric(t, victim, "disk_refuses_writes", data)
			Check(t, mount(syscall.MS_REMOUNT, "nr_inodes=100000"))
			awaitReady(t, victim.Self.URL)
		}

		Check(t, mount(syscall.MS_REMOUNT|syscall.MS_RDONLY, ""))
		stop := Spawn(t, "serve", s.folders[0])
		outlast()
		stop()

		// It has free bytes, and no inode for a new file.
		var usage syscall.Statfs_t
		Check(t, syscall.Statfs(data, &usage))
		Check(t, mount(syscall.MS_REMOUNT, fmt.Sprint("nr_inodes=", usage.Files-usage.Ffree)))
		stop = Spawn(t, "serve", s.folders[0])
		outlast()
		stop()
	}
}
