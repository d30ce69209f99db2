package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sys/bucket/buckettest"
)

// This file tests that the operator is told what is backed up, and what a purge has done.

// addArchive returns the folder of a new archive, which is not served yet, and what invite has warned of.
func addArchive(t *testing.T, c *Cluster, env []string, flags ...string) (dir, warned string) {
	t.Helper()
	dir = t.TempDir()
	out := c.Run(t, "", append([]string{"invite", "127.0.0.1", "--archive", fmt.Sprint("--port=", devcluster.FreePorts(2))}, flags...)...).want(t, 0, "")
	runWith(t, env, "join", "--no-serve", dir, strings.TrimSpace(out.Stdout)).want(t, 0, "")
	return dir, out.Stderr
}

func newRecoveryKey(t *testing.T) (public string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "key")
	Run(t, "", "recovery-key", "new", path).want(t, 0, "")
	return path + registry.PublicSuffix
}

func TestRevokeAndAppointFailUnlessARecoveryWouldKeepThem(t *testing.T) {
	t.Parallel()
	server, c, key := buckettest.Start(t, devcluster.FreePorts), Start(t, withArchives(0)), newRecoveryKey(t)
	env, url := server.Environment(), server.Place("registry").URL
	c.Run(t, "", "recovery-key", "appoint", key).want(t, 0, "there is no archive")

	low, _ := addArchive(t, c, env, "--end", "m", "--bucket", url)
	serveLogged(t, low)
	awaitBackedUp(t, c, 1)
	c.Run(t, "", "archives").want(t, 0, "keys from m: NOT backed up")
	c.Run(t, "", "recovery-key", "appoint", key).want(t, 1, "NOT backed it up")

	high, warned := addArchive(t, c, env, "--start", "m", "--bucket", url)
	if warned != "" {
		t.Errorf("the same bucket drew %q", warned)
	}
	_, stop := serveLogged(t, high)
	awaitBackedUp(t, c, sealOne(t, c, client.Write{Key: []byte("z")}))
	c.Run(t, "", "recovery-key", "appoint", key).want(t, 0, "the archives have backed that up")
	c.Run(t, "", "revoke", "publisher", "first", "--unlisted").want(t, 0, "revoked")

	// An archive without a bucket does not stand in for those that have one.
	other, _ := addArchive(t, c, nil)
	serveLogged(t, other)
	awaitBackedUp(t, c, sealOne(t, c, client.Write{Key: []byte("z")}))
	stop()
	server.Inject(buckettest.Full)
	awaitArchives(t, c, func(_ uint64, a []client.Archive) bool { return a[0].Backup.Trouble == "bucket_refuses" && !a[1].Up })
	c.Run(t, "", "revoke", "publisher", "second", "--unlisted").want(t, 1, "NOT backed it up")
	c.Run(t, "", "recovery-key", "list").want(t, 0, "have NOT backed")

	c.Run(t, "", "invite", "127.0.0.1", "--archive", "--port=1", "--bucket", url+"-slip").want(t, 0, "a recovery reads one place")
}

func TestACopyOfAnArchiveThatHasMovedEnds(t *testing.T) {
	t.Parallel()
	c := Start(t, withArchives(0))
	old, moved := t.TempDir(), t.TempDir()
	invitation := c.Run(t, "", "invite", "127.0.0.2", "--archive", fmt.Sprint("--port=", devcluster.FreePorts(2))).want(t, 0, "").Stdout
	Run(t, "", "join", "--no-serve", old, strings.TrimSpace(invitation)).want(t, 0, "")
	RunProgram(t, "cp", "", "-a", old+"/.", moved).want(t, 0, "")
	c.Run(t, "", "readdress", "127.0.0.2", "127.0.0.3").want(t, 0, "")
	Spawn(t, "serve", moved, "--memory=256MiB", "--bind=127.0.0.3")
	awaitBackedUp(t, c, 1)
	logged, _ := serveLogged(t, old)
	Eventually(t, func() error {
		if log := logged(); !strings.Contains(log, "another process runs as this archive") {
			return fmt.Errorf("the old machine has logged %q", log)
		}
		return nil
	})
	awaitBackedUp(t, c, sealOne(t, c, client.Write{Key: []byte("later")}))
}

func TestAPurgeGoesByTheTimeAfterThePauseOfTheRoots(t *testing.T) {
	t.Parallel()
	const span = 20 * time.Second
	c := Start(t, withArchives(1))
	written := sealOne(t, c, client.Write{Key: []byte("key"), Value: []byte("purged")})
	deleted := sealOne(t, c, client.Write{Key: []byte("key"), Delete: true})
	awaitArchived(t, c, deleted)
	c.Sealers[0].Pause()
	time.Sleep(span)
	c.Sealers[0].Resume()
	sealOne(t, c, client.Write{Key: []byte("other")})
	c.Run(t, "", "retain", span.String()).want(t, 0, "retention 20s, hold 1h0m0s, disk budget none\nthe first epoch that stays is")
	c.Run(t, "", "retain", "30d").want(t, 0, "")
	if err := askDirectly(c.Archives[0], written); err == nil {
		t.Error("the archive still proves the value")
	}
	kept := sealOne(t, c, client.Write{Key: []byte("other")})
	awaitArchived(t, c, kept)
	Check(t, askDirectly(c.Archives[0], kept))

	c.Archives[0].Kill()
	awaitArchives(t, c, func(_ uint64, a []client.Archive) bool { return !a[0].Up })
	c.Run(t, "", "retain", "1s").want(t, 0, "archive-1 is down, and KEEPS those epochs")
}

func TestAPurgeReachesTheBucketThatSetBucketHasReplaced(t *testing.T) {
	t.Parallel()
	const secret = "a value that is to be purged"
	server, c := buckettest.Start(t, devcluster.FreePorts), Start(t, withArchives(0))
	dir, _ := addArchive(t, c, server.Environment(), "--bucket", server.Place("first").URL)
	_, stop := serveLogged(t, dir)
	written := sealOne(t, c, client.Write{Key: []byte("key"), Value: []byte(secret)})
	awaitBackedUp(t, c, sealOne(t, c, client.Write{Key: []byte("key"), Delete: true}))
	stop()
	runWith(t, server.Environment(), "set-bucket", dir, server.Place("second").URL).want(t, 0, "")
	serveLogged(t, dir)
	awaitArchived(t, c, written)
	has := func(prefix string) bool {
		return runWith(t, server.Environment(), "verify-export", server.Place(prefix).URL, "--config", c.ConfigPath(), fmt.Sprint("--epoch=", written)).Code == 0
	}
	if !has("first") {
		t.Fatal("the move alone has cost the first bucket its objects")
	}
	c.Run(t, "", "retain", "1s").want(t, 0, "")
	c.Run(t, "", "retain", "30d").want(t, 0, "")
	Eventually(t, func() error {
		if has("first") || has("second") {
			return os.ErrExist
		}
		return nil
	})
}

func TestAPurgeAfterAPauseGivesUpNoMoreWhileAnArchiveIsDown(t *testing.T) {
	t.Parallel()
	const span = 30 * time.Second
	c := Start(t, withArchives(2))
	awaitArchived(t, c, sealOne(t, c, client.Write{Key: []byte("key")}))
	c.Archives[1].Kill()
	c.Sealers[0].Pause()
	time.Sleep(span)
	c.Sealers[0].Resume()
	resumed := sealOne(t, c, client.Write{Key: []byte("key")})
	c.Run(t, "", "retain", span.String()).want(t, 0, "the first epoch that stays is")
	roster, err := c.Operator(t).Roster(t.Context(), 0)
	Check(t, err)
	// The wait for that archive takes wire.ServingTime, and as much would go.
	d := &roster.Archives
	for _, r := range d.Shorter {
		if first := r.First(d.EpochInterval); first > resumed+uint64(wire.ServingTime/2/d.EpochInterval) {
			t.Errorf("the roots resumed by epoch %d, and all before %d have been let expire", resumed, first)
		}
	}
}

func TestAPurgeNamesTheArchivesThatAFailureJustBeforeItHoldsUp(t *testing.T) {
	t.Parallel()
	server := buckettest.Start(t, devcluster.FreePorts)
	c := Start(t, withArchives(0), func(o *devcluster.Options) { o.Spec.EpochInterval = registry.DefaultSpec().EpochInterval })
	low, _ := addArchive(t, c, server.Environment(), "--end", "m", "--bucket", server.Place("registry").URL)
	high, _ := addArchive(t, c, server.Environment(), "--start", "m", "--bucket", server.Place("registry").URL)
	serveLogged(t, low)
	_, stop := serveLogged(t, high)
	awaitBackedUp(t, c, sealOne(t, c, client.Write{Key: []byte("key")})+wire.ReportEpochs+2)
	stop()
	out := c.Run(t, "", "retain", "10s").want(t, 0, "archive-1 KEEPS objects of those epochs until a later backup is whole")
	if !regexp.MustCompile(`archive-2 (is down|has fallen silent), and KEEPS`).MatchString(out.Stderr) {
		t.Errorf("it has not named the archive that has stopped: %s", out.Stderr)
	}
}
