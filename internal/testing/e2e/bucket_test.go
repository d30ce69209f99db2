package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/internal/sys/bucket/buckettest"
)

// runWith runs the program with some variables set.
func runWith(t *testing.T, variables []string, args ...string) Output {
	t.Helper()
	return RunProgram(t, "env", "", slices.Concat(variables, []string{Binary(t)}, args)...)
}

func reportOf(t *testing.T, out Output) (report backupReport) {
	t.Helper()
	Check(t, json.Unmarshal([]byte(out.want(t, 0, "").Stdout), &report))
	return report
}

// serveLogged serves a folder until stop is called. The result returns the log so far.
func serveLogged(t *testing.T, dir string) (logged func() string, stop func()) {
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	Check(t, err)
	defer log.Close()
	ctx, cancel := context.WithCancel(context.Background())
	cmd := daemon.Child(ctx, []string{Binary(t), "serve", dir, "--memory=256MiB"}, log)
	Check(t, cmd.Start())
	stop = sync.OnceFunc(func() {
		cancel()
		_ = cmd.Wait() // It was told to end.
	})
	logged = func() string { return string(readFile(t, log.Name())) }
	t.Cleanup(func() {
		if stop(); t.Failed() {
			t.Log(logged())
		}
	})
	return logged, stop
}

// awaitBackedUp waits until each archive has backed up an epoch, and has no trouble.
func awaitBackedUp(t *testing.T, c *Cluster, epoch uint64) {
	t.Helper()
	awaitArchives(t, c, func(_ uint64, archives []client.Archive) bool {
		return len(archives) > 0 && !slices.ContainsFunc(archives, func(a client.Archive) bool {
			return a.Backup.Epoch == nil || *a.Backup.Epoch < epoch || a.Backup.Trouble != "" || a.DamagedVolumes > 0 || len(a.Gaps) > 0
		})
	})
}

func TestARegistryIsRestoredFromTheBucketOfItsArchive(t *testing.T) {
	t.Parallel()
	server := buckettest.Start(t, devcluster.FreePorts)
	c, dir, url, env := Start(t, withArchives(0), func(o *devcluster.Options) { o.Sealers = 3 }), t.TempDir(), server.Place("registry").URL, server.Environment()
	c.Run(t, "", "invite", "127.0.0.1", "--archive", "--bucket", "backups/registry").want(t, 2, "is not s3://NAME/PREFIX")
	invitation := strings.TrimSpace(c.Run(t, "", "invite", "127.0.0.1", "--archive", "--bucket", url, fmt.Sprint("--port=", devcluster.FreePorts(2))).Stdout)
	join := []string{"join", "--no-serve", dir, invitation}
	runWith(t, append(env, "AWS_ACCESS_KEY_ID="), join...).want(t, 2, "needs a credential")
	runWith(t, append(env, "AWS_SECRET_ACCESS_KEY=wrong"), join...).want(t, 1, "check AWS_SECRET_ACCESS_KEY")
	runWith(t, env, join...).want(t, 0, "joined as archive-1")
	runWith(t, append(env, "AWS_ACCESS_KEY_ID="), join...).want(t, 0, "joined as archive-1")
	logged, stop := serveLogged(t, dir)

	c.Run(t, "", "keep-history", "kept/").want(t, 0, "")
	sealAssorted(t, c.Client)
	for _, value := range []string{"1", "2"} {
		c.Run(t, fmt.Sprintf(`{"put":"kept/a","value":%q}`+"\n"+`{"put":"plain","value":%[1]q}`+"\n"+txnEnd, value), "txn", "-").want(t, 0, "")
	}
	revoked := filepath.Join(t.TempDir(), "gone")
	c.Run(t, "", "issue", "publisher", "gone", "--prefix", "gone/", "--out", revoked, "--authority", filepath.Join(c.RegistryDir(), registry.AuthorityFile)).want(t, 0, "")
	c.Run(t, "", "revoke", "publisher", "gone").want(t, 0, "")
	early := sealOne(t, c, client.Write{Key: []byte("early"), Value: []byte("v")})
	awaitBackedUp(t, c, early)
	c.Run(t, "", "archives").want(t, 0, "backed up to a bucket as far as epoch")

	// No write waits for the bucket, and the archive loses nothing though the outage outlasts the hold.
	c.Run(t, "", "retain", "--hold", "1s").want(t, 0, "")
	for said, fault := range map[string]buckettest.Fault{"THE BUCKET DOES NOT ANSWER": buckettest.Down, "THE BUCKET REFUSES": buckettest.Full} {
		server.Inject(fault)
		during := sealOne(t, c, client.Write{Key: []byte(said), Value: []byte("v")})
		awaitArchives(t, c, func(_ uint64, a []client.Archive) bool {
			// The report may still have the other fault.
			return a[0].Backup.Trouble == map[bool]string{false: "bucket_silent", true: "bucket_refuses"}[said == "THE BUCKET REFUSES"] && a[0].Backup.AgeSeconds > 3
		})
		c.Run(t, "", "archives").want(t, 0, said)
		c.Run(t, "", "status").want(t, 0, "backup_fails")
		server.Inject(nil)
		awaitBackedUp(t, c, during)
	}
	if log := logged(); !strings.Contains(log, "cannot back up for now") || strings.Contains(log, server.Place("").SecretAccessKey) {
		t.Errorf("the log names no fault, or has the secret:\n%s", log)
	}

	// The archive loses its disk.
	stop()
	Check(t, os.RemoveAll(filepath.Join(dir, "archive-1", registry.DataDir)))
	_, stop = serveLogged(t, dir)
	Eventually(t, func() error {
		_, err := c.Client.Get(t.Context(), []byte("early"), client.AtEpoch(early))
		return err
	})
	last := sealOne(t, c, client.Write{Key: []byte("last"), Value: []byte("v")})
	awaitArchives(t, c, func(_ uint64, a []client.Archive) bool { return a[0].Backup.Epoch != nil && *a[0].Backup.Epoch >= last })
	want, history := contents(t, c.Client, client.WithVersions()), c.Run(t, "", "history", "kept/a").want(t, 0, "").Stdout
	key, old := c.Client.Verifier().Key(), filepath.Join(t.TempDir(), "old.json")
	Check(t, os.WriteFile(old, readFile(t, c.ConfigPath()), 0o600))

	// Then everything is lost.
	stop()
	c.Close()
	Check(t, os.RemoveAll(dir))
	if got := reportOf(t, runWith(t, env, "verify-export", url, "--config", old, "--json")); got.Epoch < last || got.Records < len(want) {
		t.Errorf("got %+v, want %d records at epoch %d or later", got, len(want), last)
	}
	if got := reportOf(t, runWith(t, env, "verify-export", url, "--config", old, "--json", fmt.Sprint("--epoch=", early))); got.Epoch != early {
		t.Errorf("got %+v, want epoch %d", got, early)
	}
	signed, err := objects.NewShelf(nil, server.Store(t, "registry"), objects.LastLog(key), wire.Archive(1)).Charter(t.Context(), key)
	Check(t, err)
	if charter, err := signed.Check(key); err != nil || len(charter.Revoked) != 1 || len(charter.Histories) != 1 || len(signed.Signatures) < 2 {
		t.Errorf("got the charter %+v (%v), want a revocation and a kept prefix, signed by two", charter, err)
	}
	restored := Start(t, func(o *devcluster.Options) { o.Spec.Shards = 3 })
	runWith(t, env, "verify-export", url, "--config", restored.ConfigPath()).want(t, 1, "nor has an archive of this registry written there")
	done := reportOf(t, runWith(t, env, "restore", url, "--from", old, "--config", restored.ConfigPath(), "--json"))
	if got := contents(t, restored.Client, client.MinEpoch(done.Epoch), client.WithVersions()); !maps.Equal(got, want) {
		t.Errorf("got %d records, want the %d that were sealed", len(got), len(want))
	}
	if got := restored.Run(t, "", "history", "kept/a").want(t, 0, "").Stdout; strings.Count(got, "\n") != strings.Count(history, "\n") {
		t.Errorf("got the history %q, want one like %q", got, history)
	}
}

func TestAnArchiveMovesItsBackupFromItsFolderToABucket(t *testing.T) {
	t.Parallel()
	server := buckettest.Start(t, devcluster.FreePorts)
	c, url, env := Start(t, withArchives(1)), server.Place("moved").URL, server.Environment()
	archive := c.Archives[0]
	seal(t, c.Client, 0, 100)
	first := sealOne(t, c, client.Write{Key: []byte("first"), Value: []byte("v")})
	awaitBackedUp(t, c, first)
	Eventually(t, func() error { // Another node's status may be a moment older.
		if out := c.Run(t, "", "archives"); !strings.Contains(out.Stdout, "only on its own disk") {
			return fmt.Errorf("got %+v", out)
		}
		return nil
	})
	if got, _ := runBackup(t, c, 0, "verify-export", filepath.Join(archive.DataDir, "objects")); got.Records != 101 {
		t.Errorf("got %+v in the folder, want 101 records", got)
	}

	runWith(t, env, "set-bucket", c.MachineDir(), url).want(t, 0, "restart it")
	archive.Kill()
	c.Restart(t, archive)
	awaitArchives(t, c, func(_ uint64, a []client.Archive) bool { return a[0].Backup.InBucket })
	awaitBackedUp(t, c, sealOne(t, c, client.Write{Key: []byte("second"), Value: []byte("v")}))
	if got := reportOf(t, runWith(t, env, "verify-export", url, "--config", c.ConfigPath(), "--json", fmt.Sprint("--epoch=", first))); got.Records != 101 {
		t.Errorf("got %+v in the bucket, want 101 records", got)
	}
}

func TestAnExportGoesToABucketAndComesBack(t *testing.T) {
	t.Parallel()
	server := buckettest.Start(t, devcluster.FreePorts)
	old, url, store := Start(t), server.Place("exports/monday").URL, server.Store(t, "exports/monday")
	run := func(c *Cluster, args ...string) Output {
		return runWith(t, server.Environment(), append(args, "--json", "--config", c.ConfigPath())...)
	}
	sealAssorted(t, old.Client)
	want := contents(t, old.Client)
	server.Inject(buckettest.Full)
	run(old, "export", url).want(t, 1, "The bucket is full")
	server.Inject(nil)
	exported := reportOf(t, run(old, "export", url))
	run(old, "export", url).want(t, 1, "already holds a finished export")
	run(old, "export", server.Place("exports").URL).want(t, 1, "is not empty")

	part, err := bucket.Get(t.Context(), store, "shard-00003", 1<<30)
	Check(t, err)
	part[len(part)/2] ^= 1
	Check(t, store.Delete(t.Context(), "shard-00005"))
	run(old, "verify-export", url).want(t, 1, "shard 5")
	Check(t, store.Put(t.Context(), "shard-00003", bytes.NewReader(part)))
	run(old, "verify-export", url).want(t, 5, "shard 3")
	run(old, "export", url).want(t, 0, "going on with that one")
	run(old, "verify-export", url, "--root", exported.Root).want(t, 0, "")

	restored := Start(t)
	done := reportOf(t, run(restored, "restore", url, "--from", old.ConfigPath()))
	if got := contents(t, restored.Client, client.MinEpoch(done.Epoch)); !maps.Equal(got, want) {
		t.Errorf("got %d records, want the %d that were exported", len(got), len(want))
	}
}

// A shard's holders hang before the archive has pulled its last cut.
func TestAnArchiveGoesOnPastHoldersThatHang(t *testing.T) {
	t.Parallel()
	c := Start(t, withArchives(1), func(o *devcluster.Options) { o.Nodes, o.Spec.Shards = 8, 16 })
	archive, stuck := c.Archives[0], []byte("a")
	_, silent := c.Holders(t, stuck)
	var other []byte
	for first := 0; other == nil; first++ {
		_, holders := c.Holders(t, []byte{byte(first)})
		if shared := slices.DeleteFunc(holders[1:], func(p *devcluster.Process) bool { return !slices.Contains(silent, p) }); len(shared) < 2 && !slices.Contains(silent, holders[0]) {
			other = []byte{byte(first)}
		} else if first == 255 {
			t.Fatal("no shard has a quorum on the other nodes")
		}
	}
	awaitBackedUp(t, c, sealOne(t, c, client.Write{Key: other, Value: []byte("before")}))

	archive.Pause()
	late := sealOne(t, c, client.Write{Key: stuck, Value: []byte("late")})
	for _, p := range silent {
		p.Pause()
	}
	archive.Resume()
	meanwhile := sealOne(t, c, client.Write{Key: other, Value: []byte("meanwhile")})
	awaitArchives(t, c, func(_ uint64, a []client.Archive) bool {
		segments, err := filepath.Glob(filepath.Join(archive.DataDir, "objects/*/0/archive-1/*/segments/*"))
		Check(t, err)
		return a[0].Backup.AgeSeconds > 1 && *a[0].Backup.Epoch < late && slices.ContainsFunc(segments, func(path string) bool {
			var first, last, lacking uint64
			_, _ = fmt.Sscanf(filepath.Base(path), "%d-%d-%d-", &first, &last, &lacking) // An unfinished one leaves zeros.
			return first <= meanwhile && meanwhile <= last && lacking == 1
		})
	})

	for _, p := range silent {
		p.Resume()
	}
	awaitBackedUp(t, c, meanwhile)
	for _, epoch := range []uint64{late, meanwhile} {
		if got, _ := runBackup(t, c, 0, "verify-export", filepath.Join(archive.DataDir, "objects"), fmt.Sprint("--epoch=", epoch)); got.Records != 2 {
			t.Errorf("got %+v at epoch %d, want 2 records", got, epoch)
		}
	}
}
