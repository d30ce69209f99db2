package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Network shares lack some calls. Here strace fails those for the files in one folder.
func TestUsersFilesMayLieOnAShareThatLacksCalls(t *testing.T) {
	t.Parallel()
	if out, err := exec.Command("strace", "-D", "-o", os.DevNull, "true").CombinedOutput(); err != nil {
		Lacks(t, "strace", fmt.Sprint(string(out), err))
	}
	c := Start(t)
	epoch := fmt.Sprint(sealOne(t, c, seal(t, c.Client, 0, 10)[0]))
	for warning, fault := range map[string]struct {
		inject string
		paths  []string
	}{
		"cannot sync a folder": {"fsync,fdatasync:error=EINVAL", []string{"", "export"}},
		"cannot lock a file":   {"fcntl:error=ENOLCK", []string{"export/lock", "state.lock"}},
	} {
		share, err := filepath.EvalSymlinks(t.TempDir())
		Check(t, err)
		strace := []string{"-f", "-qq", "-o", os.DevNull, "-e", "inject=" + fault.inject}
		for _, path := range fault.paths {
			strace = append(strace, "-P", filepath.Join(share, path))
		}
		strace = append(strace, Binary(t), "--config", c.ConfigPath())
		for _, args := range [][]string{
			{"export", filepath.Join(share, "export")},
			{"watch", "--prefix", "", "--until", epoch, "--state", filepath.Join(share, "state")},
		} {
			if out := RunProgram(t, "strace", "", append(strace, args...)...); out.Code != 0 || strings.Count(out.Stderr, warning) != 1 {
				t.Errorf("%v: got %+v, want success and one warning that it %s", args, out, warning)
			}
		}
		if out := Run(t, "", "--config", c.ConfigPath(), "verify-export", filepath.Join(share, "export")); out.Code != 0 {
			t.Errorf("the export does not verify: %+v", out)
		}
	}
}
