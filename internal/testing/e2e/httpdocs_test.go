package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A docStep is a command from a console block, and the output shown under it,
// in which an ellipsis stands for anything.
type docStep struct{ command, output string }

func consoleSteps(page string) (steps []docStep) {
	for _, block := range regexp.MustCompile("(?s)```console\n(.*?)```").FindAllStringSubmatch(page, -1) {
		for line := range strings.Lines(block[1]) {
			if command, ok := strings.CutPrefix(line, "$ "); ok {
				steps = append(steps, docStep{command: command})
			} else {
				steps[len(steps)-1].output += line
			}
		}
	}
	return steps
}

func TestHTTPReferenceRunsAsWritten(t *testing.T) {
	t.Parallel()
	for _, tool := range []string{"bash", "curl", "jq"} {
		if _, err := exec.LookPath(tool); err != nil {
			Lacks(t, "the programs of the manual's examples", err)
		}
	}
	page, err := os.ReadFile(filepath.Join("..", "..", "..", "docs", "http-api.md"))
	Check(t, err)
	steps := consoleSteps(string(page))
	for _, step := range steps {
		if strings.Contains(step.command, "If-Match") { // It must not lose its condition if the read gave no ETag.
			steps = append(steps, docStep{command: "ETAG=; " + step.command, output: `{"error":"bad_input",…}` + "\n"})
		}
	}
	const separator = "-- end of step --"
	script := ""
	for _, step := range steps {
		script += step.command + "echo " + separator + "\n"
	}

	c := Start(t)
	shell := exec.CommandContext(t.Context(), "bash", "-c", script)
	shell.Env = append(os.Environ(), "NODE="+c.Nodes[0].URL, "DEV="+filepath.Dir(c.ConfigPath()), "no_proxy=127.0.0.1")
	printed, err := shell.CombinedOutput()
	Check(t, err)
	outputs := strings.Split(string(printed), separator+"\n")
	if len(steps) == 0 || len(outputs) != len(steps)+1 {
		t.Fatalf("%d commands printed:\n%s", len(steps), printed)
	}
	for i, step := range steps {
		pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(step.output), "…", ".+") + "$"
		if !regexp.MustCompile(pattern).MatchString(outputs[i]) {
			t.Errorf("$ %sgot  %swant %s", step.command, outputs[i], step.output)
		}
	}
}
