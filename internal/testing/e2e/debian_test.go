package e2e

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
)

var stanzaName = regexp.MustCompile(`(?ms)\APackage: ([^\n]+)$.*?^Version: ([^\n]+)$`)

// debianIndex returns this machine's package index, by name and version, and as
// JSON Lines.
func debianIndex(t *testing.T) (stanzas map[string]string, lines []byte) {
	dump, err := exec.CommandContext(t.Context(), "apt-cache", "dumpavail").Output()
	if err != nil || len(dump) == 0 {
		Lacks(t, "a Debian package index", "apt-get update fetches one")
	}
	stanzas = map[string]string{}
	var out bytes.Buffer
	for stanza := range strings.SplitSeq(string(dump), "\n\n") {
		if name := stanzaName.FindStringSubmatch(stanza); name != nil {
			key := name[1] + "/" + name[2]
			stanzas[key] = strings.ToValidUTF8(stanza, "?")
			Check(t, json.NewEncoder(&out).Encode(map[string]string{"key": key, "value": stanzas[key]}))
		}
	}
	return stanzas, out.Bytes()
}

func TestDebianIndexVerifiesAfterTheClusterIsGone(t *testing.T) {
	t.Parallel()
	Binary(t)
	stanzas, lines := debianIndex(t)
	c := Start(t, func(o *devcluster.Options) { o.Spec.Shards, o.Spec.Slots = 16, 256 })
	sh, dir := shell{config: c.ConfigPath()}, t.TempDir()
	file := func(name string) string { return filepath.Join(dir, name) }
	timed := func(args ...string) object {
		start := time.Now()
		defer func() { t.Logf("%s: %v", args[0], time.Since(start).Round(time.Millisecond)) }()
		return sh.last(t, 0, args...)
	}
	Check(t, os.WriteFile(file("index.jsonl"), lines, 0o644))
	t.Logf("%d records in %d bytes", len(stanzas), len(lines))
	imported := timed("import", file("index.jsonl"))
	imported.want(t, "sealed", len(stanzas))
	at := "--epoch=" + imported.text("epoch")
	timed("audit", "--full", at).want(t, "ok", true, "records", len(stanzas))
	timed("range", "", "", "--keys-only").want(t, "records", len(stanzas))

	const prefix = "golang-"
	var present string
	withPrefix := 0
	for key := range stanzas {
		if present = key; strings.HasPrefix(key, prefix) {
			withPrefix++
		}
	}
	root := sh.last(t, 0, "root", at).text("root")
	t.Logf("a record's proof: %v bytes", sh.last(t, 0, "get", present, at, "--save", file("record"))["proof_bytes"])
	t.Logf("an absence's: %v bytes", sh.last(t, 3, "get", present+"~none", at, "--save", file("absence"))["proof_bytes"])
	sh.last(t, 0, "range", "--prefix", prefix, at, "--save", file("range"))

	offline := sh.changeConfig(t, func(c *client.Config) { *c = client.Config{RegistryKey: c.RegistryKey} })
	c.Close()
	Check(t, os.RemoveAll(c.Dir))
	offline.last(t, 0, "verify", file("record"), "--root", root).want(t, "key", present, "value", stanzas[present])
	offline.last(t, 3, "verify", file("absence"), "--root", root).want(t, "key", present+"~none", "present", false)
	records := offline.lines(t, 0, "verify", file("range"), "--root", root)
	records[len(records)-1].want(t, "complete", true, "records", withPrefix)
	for _, record := range records[:len(records)-1] {
		record.want(t, "value", stanzas[record.text("key")])
	}
	for _, name := range []string{"record", "absence", "range"} {
		for i := range 9 {
			offline.text(t, 5, "verify", flipByte(t, file(name), float64(i)/8), "--root", root)
		}
	}
}
