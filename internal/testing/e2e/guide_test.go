package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/shardroot/shardroot/internal/app/devcluster"
)

func TestRegistryGuideRunsAsWritten(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile(filepath.Join("..", "..", "..", "docs", "building-a-registry.md"))
	Check(t, err)
	blocks := map[string]string{}
	for _, block := range regexp.MustCompile("(?s)```(go|text)\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		blocks[block[1]] += block[2]
	}
	program := filepath.Join(t.TempDir(), "main.go")
	Check(t, os.WriteFile(program, []byte(blocks["go"]), 0o600))
	// With so short a window, only the archive has the lockfile's epoch.
	c := Start(t, func(o *devcluster.Options) { o.Archives, o.Spec.WindowEpochs = 1, 4 })
	shell{config: c.ConfigPath()}.text(t, 0, "keep-history", "pkg/")
	printed, err := exec.CommandContext(t.Context(), "go", "run", program, c.ConfigPath()).CombinedOutput()
	if err != nil || string(printed) != blocks["text"] {
		t.Errorf("got %v and\n%s\nwant\n%s", err, printed, blocks["text"])
	}
}
