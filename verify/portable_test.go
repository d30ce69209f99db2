//go:build linux

package verify_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func goCommand(t *testing.T, goos, goarch string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "go", args...)
	cmd.Env = append(os.Environ(), "GOOS="+goos, "GOARCH="+goarch, "CGO_ENABLED=0")
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("GOOS=%s GOARCH=%s go %s: %v\n%s", goos, goarch, strings.Join(args, " "), err, out)
	}
	return strings.TrimSpace(string(out))
}

func TestBuildsForArm64(t *testing.T) {
	t.Parallel()
	goCommand(t, "linux", "arm64", "build", ".")
}

func TestVectorsInWebAssembly(t *testing.T) {
	t.Parallel()
	binary := filepath.Join(t.TempDir(), "verify.wasm")
	goCommand(t, "js", "wasm", "test", "-c", "-o", binary, ".")
	if _, err := exec.LookPath("node"); err != nil {
		if os.Getenv("CI") != "" {
			t.Fatal("this test needs Node.js")
		}
		t.Skip("the verifier builds, but running it needs Node.js")
	}
	runner := filepath.Join(goCommand(t, "js", "wasm", "env", "GOROOT"), "lib", "wasm", "wasm_exec_node.js")
	cmd := exec.CommandContext(t.Context(), "node", runner, binary, "-test.run=^TestVectors$", "-test.v")
	cmd.Env = []string{"PATH=" + os.Getenv("PATH")} // The runner has little room for an environment.
	if out, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(out), "--- PASS: TestVectors") {
		t.Errorf("node: %v\n%s", err, out)
	}
}

func TestImportsNoNetworkOrStorage(t *testing.T) {
	for dependency := range strings.FieldsSeq(goCommand(t, "linux", "amd64", "list", "-deps", ".")) {
		if dependency == "net" || dependency == "os/exec" || strings.Contains(dependency, "pebble") || strings.HasSuffix(dependency, "internal/format/wire") {
			t.Errorf("package verify depends on %s", dependency)
		}
	}
}
