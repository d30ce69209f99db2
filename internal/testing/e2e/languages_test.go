package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/client"
)

// languagesInBash runs in a folder that has the manual's examples.
const languagesInBash = `
set -eux -o pipefail
cp -r "$checkout/python" . && ln -s "$checkout/testdata" .
CGO_ENABLED=1 go build -C "$checkout" -buildmode=c-shared -o "$PWD/python/shardroot/libshardroot.so" ./cmd/libshardroot
export PYTHONPATH=$PWD/python LD_LIBRARY_PATH=$PWD/python/shardroot
python3 -m unittest discover python/tests
python3 example.python | grep -x "b'pkg/zlib' b'1.2'"
gcc -std=c99 -Wall -Werror -I "$checkout/cmd/libshardroot" example.c python/shardroot/libshardroot.so -o example
./example <"$SHARDROOT_CONFIG" | grep '"present":true,"value":"312e32"'
gcc -Wall -Werror -pthread -I "$checkout/cmd/libshardroot" "$checkout/internal/testing/e2e/testdata/signals.c" python/shardroot/libshardroot.so -o signals
./signals <"$SHARDROOT_CONFIG"
`

func TestOtherLanguages(t *testing.T) {
	t.Parallel()
	for _, tool := range []string{"bash", "gcc", "python3"} {
		if _, err := exec.LookPath(tool); err != nil {
			Lacks(t, tool, err)
		}
	}
	c, dir := Start(t), t.TempDir()
	records := map[string]string{"pkg/left-pad": "1.3.0", "pkg/zlib": "1.2", "empty/é": ""}
	for i := range 3000 {
		records[fmt.Sprintf("n/%04d", i)] = fmt.Sprint(i)
	}
	for i := range 40 {
		records[fmt.Sprintf("n0/%02d", i)] = strings.Repeat("v", 250_000)
	}
	var writes []client.Write
	for key, value := range records {
		writes = append(writes, client.Write{Key: []byte(key), Value: []byte(value)})
	}
	results, err := c.Client.Write(t.Context(), writes...)
	Check(t, err)
	var filled uint64
	for _, r := range results {
		if filled = max(filled, r.Epoch); r.Outcome != client.Sealed {
			t.Fatalf("a write ended %+v", r)
		}
	}
	// The examples name no epoch, so every node must be past the last write's.
	_, err = c.Client.Root(t.Context(), client.MinEpoch(filled+1))
	Check(t, err)

	checkout, err := filepath.Abs("../../..")
	Check(t, err)
	page := readFile(t, filepath.Join(checkout, "docs", "other-languages.md"))
	for _, block := range regexp.MustCompile("(?s)```(python|c)\n(.*?)```").FindAllSubmatch(page, -1) {
		Check(t, os.WriteFile(filepath.Join(dir, "example."+string(block[1])), block[2], 0o600))
	}
	cmd := exec.CommandContext(t.Context(), "bash", "-c", languagesInBash)
	cmd.Dir = dir
	cmd.Env = append(os.Environ(), "checkout="+checkout, "SHARDROOT_CONFIG="+c.ConfigPath(), fmt.Sprint("FILLED_EPOCH=", filled),
		"PATH="+filepath.Dir(Binary(t))+":"+os.Getenv("PATH"))
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}
