package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/app/devcluster"
)

func TestCeremony(t *testing.T) {
	t.Parallel()
	base := t.TempDir()
	at := func(names ...string) string { return filepath.Join(append([]string{base}, names...)...) }
	run := func(code int, want string, args ...string) string {
		t.Helper()
		out := Run(t, "", args...)
		if out.Code != code || !strings.Contains(out.Stdout+out.Stderr, want) {
			t.Fatalf("shardroot %q: got %+v, want exit code %d and %q", args, out, code, want)
		}
		return out.Stdout
	}
	var made struct {
		Contributions []struct{ Party, Fingerprint string }
	}
	fingerprints := map[string]string{}
	for _, party := range []string{"absent", "first", "second", "third"} {
		Check(t, json.Unmarshal([]byte(run(0, party, "ceremony", "contribute", "--json",
			"--registry", "test", "--shards", "4", "--slots", "32", "--party", party, "--out", at(party))), &made))
		fingerprints[party] = made.Contributions[0].Fingerprint
	}
	run(0, "verifies", "ceremony", "verify", at("first"))
	run(0, fingerprints["third"], "ceremony", "combine", "--out", at("key"), at("first"), at("second"), at("third"))
	run(0, "verifies", "ceremony", "verify", at("key"), "--includes", fingerprints["second"])
	run(5, "no contribution", "ceremony", "verify", at("key"), "--includes", fingerprints["absent"])
	run(2, "--party", "ceremony", "contribute", "--out", at("nothing"))
	run(1, "not a finished key folder", "ceremony", "verify", at("nothing"))

	Check(t, os.Truncate(at("absent", "slices", "7"), 100))
	run(5, at("absent"), "ceremony", "combine", "--out", at("bad"), at("first"), at("absent"))
	run(1, "not a finished key folder", "init", "--dir", at("reg"), "--key", at("bad"),
		"127.0.0.1", "127.0.0.2", "127.0.0.3")

	run(0, `"key_parties":3`, "init", "--json", "--dir", at("reg"), "--key", at("key"), "--shards", "4",
		"127.0.0.1", "127.0.0.2", "127.0.0.3")

	port := strconv.Itoa(devcluster.FreePorts(100))
	startDev(t, at("dev"), "--key", at("key"), "--shards", "4", "--port", port, "--epoch-interval", EpochInterval.String())
	config := at("dev", "client.json")
	run(0, "sealed", "--config", config, "put", "--json", "greeting", "hello")
	run(0, "hello", "--config", config, "get", "greeting")
	run(3, "", "--config", config, "get", "farewell")
	run(0, "verifies", "--config", config, "ceremony", "verify", at("key"))
	run(0, "verifies", "--config", at("reg", "client.json"), "ceremony", "verify", at("key"))
	run(5, "not made from", "--config", config, "ceremony", "verify", at("first"))
}
