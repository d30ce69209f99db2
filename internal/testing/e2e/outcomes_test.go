package e2e

import (
	"crypto/ed25519"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"filippo.io/torchwood"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/sys/lockfile"
)

// idleWitness returns the verifier key of a witness that has cosigned nothing.
func idleWitness(t *testing.T) string {
	t.Helper()
	_, private, err := ed25519.GenerateKey(nil)
	Check(t, err)
	signer, err := torchwood.NewCosignatureSigner("idle.example", private)
	Check(t, err)
	return signer.Verifier().String()
}

// failingSeed returns the URL of a node that cannot reach the sealers.
func failingSeed(t *testing.T) string {
	seed := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusServiceUnavailable)
		_, _ = w.Write([]byte(`{"error":"unavailable","message":"asking a sealer","epoch":1}`))
	}))
	t.Cleanup(seed.Close)
	return seed.URL
}

func TestExitCodesSayWhatWasDone(t *testing.T) {
	t.Parallel()
	sh := shell{config: Start(t).ConfigPath()}
	id := sh.last(t, 0, "put", "order", "paid").text("id")
	outage := sh.changeConfig(t, func(c *client.Config) { c.Seeds = []string{failingSeed(t)} })

	t.Run("a retry that cannot be sent", func(t *testing.T) {
		reader := sh.changeConfig(t, func(c *client.Config) { c.Certificate, c.Key = "", "" })
		for _, failing := range []shell{outage, reader} {
			failing.text(t, exitRefused, "put", "order", "paid")
			failing.last(t, 6, "put", "order", "paid", "--retry-of", id).want(t, "outcome", "unknown", "id", id)
		}
		sh.last(t, 0, "put", "order", "paid", "--retry-of", id).want(t, "outcome", "sealed")
	})

	t.Run("an import that stops", func(t *testing.T) {
		outage.with("key,value\na,1\n").text(t, 1, "import", "-").want(t, 1, "stopped before the end")
	})

	t.Run("a last line without its end", func(t *testing.T) {
		const table = "key\tvalue\nwhole\t1\nlast\t12"
		sh.with(table).last(t, 1, "import", "-").want(t, "sealed", 1, "bad_lines", 1)
		sh.text(t, 3, "get", "last")
		path := filepath.Join(t.TempDir(), "table")
		Check(t, os.WriteFile(path, []byte(table), 0o600))
		sh.last(t, 0, "import", path).want(t, "sealed", 2)
	})

	t.Run("a receipt is replaced, not overwritten", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "receipt")
		sh.text(t, 0, "get", "order", "--save", path)
		Check(t, os.Link(path, path+".earlier"))
		sh.text(t, 3, "get", "absent", "--save", path)
		sh.last(t, 0, "verify", path+".earlier").want(t, "key", "order")
		sh.last(t, 3, "verify", path).want(t, "key", "absent")
	})

	t.Run("an export into a folder that is in use", func(t *testing.T) {
		dir := t.TempDir()
		lock, err := lockfile.Lock(dir)
		Check(t, err)
		defer lock.Close()
		sh.text(t, 1, "export", dir).want(t, 1, "is in use")
		if files, err := os.ReadDir(dir); err != nil || len(files) != 1 {
			t.Errorf("the folder has %v, %v; want only the lock", files, err)
		}
	})

	t.Run("an export into a finished one", func(t *testing.T) {
		dir := t.TempDir()
		epoch := sh.last(t, 0, "export", dir).text("epoch")
		before := Files(t, dir)
		sh.text(t, 0, "put", "after", "the export")
		if out := sh.text(t, 1, "export", dir); out.Stdout != "" || !strings.Contains(out.Stderr, "finished export of epoch "+epoch) {
			t.Errorf("got %+v, want only an error that names the old epoch", out)
		}
		// Nor is last night's export a new backup because it lacks parts.
		parts, err := filepath.Glob(filepath.Join(dir, "shard-*"))
		Check(t, err)
		for _, path := range parts {
			Check(t, os.Remove(path))
		}
		Check(t, os.Chtimes(filepath.Join(dir, "manifest"), time.Time{}, time.Now().Add(-24*time.Hour)))
		sh.text(t, 1, "export", dir).want(t, 1, "nothing was exported")
		sh.last(t, 0, "export", dir, "--epoch", epoch).want(t, "ok", true)
		if !maps.Equal(Files(t, dir), before) {
			t.Error("the finished export was changed")
		}

		Check(t, os.Remove(partFile(dir, 0)))
		sh.text(t, 5, "export", dir, "--witness", idleWitness(t), "--witness-relay", failingSeed(t)).want(t, 5, "without these witnesses")
	})
}
