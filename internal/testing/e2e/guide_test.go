package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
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
	printed, err := exec.CommandContext(t.Context(), "go", "run", program, Start(t).ConfigPath()).CombinedOutput()
	if err != nil || string(printed) != blocks["text"] {
		t.Errorf("got %v and\n%s\nwant\n%s", err, printed, blocks["text"])
	}
}
