package e2e

import (
	"fmt"
	"path/filepath"
	"testing"
)

func TestOnlyACredentialThatWorksIsIssued(t *testing.T) {
	t.Parallel()
	sh := shell{config: Start(t).ConfigPath()}
	issue := func(prefixes int) []string {
		args := []string{"issue", "publisher", "wide", "--unsigned", "--out", filepath.Join(t.TempDir(), "wide")}
		for i := range prefixes {
			args = append(args, fmt.Sprintf("--prefix=pkg/%06d/", i))
		}
		return args
	}
	// Each of these prefixes takes 30 bytes.
	sh.text(t, exitUsage, issue(2050)...).want(t, exitUsage, "fewer or shorter prefixes")
	shell{config: sh.last(t, 0, issue(2025)...).text("config")}.text(t, 0, "put", "pkg/002024/a", "1")
}
