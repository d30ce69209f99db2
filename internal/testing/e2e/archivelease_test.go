package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/verify"
)

// askDirectly returns nil if an archive proves a key at an epoch, and otherwise its refusal.
func askDirectly(archive *devcluster.Process, epoch uint64) error {
	reply, err := http.Get(fmt.Sprint(archive.URL, "/v1/key?key=key&epoch=", epoch))
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if body, _ := io.ReadAll(reply.Body); reply.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", reply.Status, body)
	}
	return nil
}

func TestAnArchiveServesOnALease(t *testing.T) {
	t.Parallel()
	c := Start(t, withArchives(1))
	archive := c.Archives[0]
	purged := sealOne(t, c, client.Write{Key: []byte("key"), Value: []byte("purged")})
	awaitArchived(t, c, purged)
	Check(t, askDirectly(archive, purged))
	retain := func(span string) {
		t.Helper()
		if out := c.Run(t, "", "retain", span); out.Code != 0 {
			t.Fatalf("got %+v", out)
		}
	}

	// An archive that sleeps through a purge wakes alone. Its lease has run out by the time that retain returns.
	archive.Pause()
	retain("1s")
	others := append([]*devcluster.Process{c.Sealers[0]}, c.Nodes...)
	for _, p := range others {
		p.Pause()
	}
	archive.Resume()
	if err := askDirectly(archive, purged); err == nil || !strings.Contains(err.Error(), "--lost") {
		t.Errorf("alone, after the purge: got %v", err)
	}
	for _, p := range others {
		p.Resume()
	}
	retain("30d")
	kept := sealOne(t, c, client.Write{Key: []byte("key"), Value: []byte("kept")})
	awaitArchived(t, c, kept)
	check := func(when string) {
		t.Helper()
		if expired, err := askDirectly(archive, purged), askDirectly(archive, kept); expired == nil || err != nil {
			t.Fatalf("%s: got %v for the purged epoch, and %v for a later one", when, expired, err)
		}
	}

	c.Sealers[0].Kill()
	for end := time.Now().Add(wire.ServingTime + 2*time.Second); time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
		check("without sealers")
	}
	restart := func(holds func() error) {
		archive.Kill()
		Check(t, archive.Start())
		Eventually(t, holds)
	}
	restart(func() error { return askDirectly(archive, kept) })

	var names []string
	for _, p := range others {
		p.Kill()
		names = append(names, p.Name)
	}
	restart(func() error {
		if err := askDirectly(archive, kept); err == nil || !strings.Contains(err.Error(), "--lost") {
			return fmt.Errorf("got %w from the last survivor, want a refusal that says what to do", err)
		}
		return nil
	})
	archive.Command = append(archive.Command, "--lost="+strings.Join(names, ","))
	restart(func() error { return askDirectly(archive, kept) })
	check("with --lost")
}

// The archive is down while two of its four keepers make way for newcomers, and while an epoch is purged.
func TestAnArchiveFindsTheKeepersThatCameWhileItWasDown(t *testing.T) {
	t.Parallel()
	c := Start(t, withArchives(1))
	archive := c.Archives[0]
	purged := sealOne(t, c, client.Write{Key: []byte("key"), Value: []byte("purged")})
	awaitArchived(t, c, purged)
	archive.Kill()
	for _, domain := range []string{"fifth", "sixth"} {
		dir := t.TempDir()
		Spawn(t, "join", dir, c.invite(t, "--domain", domain))
		Eventually(t, func() error { _, err := registry.ReadMachine(dir); return err })
	}
	// The archive's hold would keep the drains waiting.
	c.Run(t, "", "retain", "--hold", "0s").want(t, 0, "")
	for _, p := range c.Nodes[:2] {
		c.Run(t, "", "drain", p.Name).want(t, 0, "is empty")
	}
	Eventually(t, func() error {
		var annexed httpwire.AnnexJSON
		reply, err := http.Get(c.Nodes[2].URL + httpwire.PathAnnex)
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		var annex verify.Annex
		var roll wire.Roll
		err = errors.Join(json.NewDecoder(reply.Body).Decode(&annexed), codec.Decode(annexed.Annex, &annex), codec.Decode(annex.Lessors, &roll))
		if err != nil || !slices.Equal(roll.Peers, []wire.Peer{wire.Sealer(1), 3, 4, 5, 6}) || annexed.Epoch < roll.Since+10 {
			return errors.Join(err, fmt.Errorf("the lessors are %+v", roll.Lessors))
		}
		return nil
	})

	// The former keepers have stored the change, so retain no longer needs them.
	c.Nodes[0].Kill()
	c.Nodes[1].Kill()
	c.Run(t, "", "retain", "1s").want(t, 0, "")

	// Only one that the archive knows of is left.
	c.Sealers[0].Kill()
	c.Nodes[2].Kill()
	Check(t, archive.Start())
	Eventually(t, func() error {
		err := askDirectly(archive, purged)
		if err == nil {
			t.Fatal("it proves the purged epoch")
		} else if !strings.Contains(err.Error(), "seems to have expired") {
			return err
		}
		reply, err := http.Get(archive.URL + "/metrics")
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		if body, _ := io.ReadAll(reply.Body); !strings.Contains(string(body), "archive_serving 1") {
			return errors.New("it has no lease")
		}
		return nil
	})
}

// One of three keepers is down during a purge. The archive and another keeper are then restored, and start with it before the rest.
func TestAKeeperThatIsRestoredWithAnArchiveGivesItNoLease(t *testing.T) {
	t.Parallel()
	restoreWithAnArchive(t, func(c *Cluster) []*devcluster.Process { return c.Nodes })
}

func TestASealerThatIsRestoredWithAnArchiveGivesItNoLease(t *testing.T) {
	t.Parallel()
	restoreWithAnArchive(t, func(c *Cluster) []*devcluster.Process { return c.Sealers })
}

// restoreWithAnArchive starts two of three lessors beside a restored archive. One is restored too, and the other has missed a purge.
func restoreWithAnArchive(t *testing.T, lessorsOf func(*Cluster) []*devcluster.Process) {
	c := Start(t, func(o *devcluster.Options) { withArchives(1)(o); o.Nodes, o.Sealers = 3, 3 })
	archive, lessors := c.Archives[0], lessorsOf(c)
	purged := sealOne(t, c, client.Write{Key: []byte("key"), Value: []byte("purged")})
	awaitArchived(t, c, purged)
	putBack := c.copyDisks(t)
	startEach(t, c.Processes()...)
	awaitArchived(t, c, sealOne(t, c, client.Write{Key: []byte("key"), Value: []byte("kept")}))

	lessors[2].Kill()
	c.Run(t, "", "retain", "1s").want(t, 0, "")
	if askDirectly(archive, purged) == nil {
		t.Fatal("it proves the purged epoch before it is restored")
	}
	for _, p := range c.Processes() {
		p.Kill()
	}
	putBack(archive, lessors[0])
	startEach(t, lessors[0], lessors[2], archive)
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if askDirectly(archive, purged) == nil {
			t.Fatal("it proves the purged epoch")
		}
	}
	startEach(t, slices.DeleteFunc(c.Processes(), func(p *devcluster.Process) bool { return p == lessors[0] || p == lessors[2] || p == archive })...)
	sealOne(t, c, client.Write{Key: []byte("key"), Value: []byte("back")})
	c.Run(t, "", "retain", "30d").want(t, 0, "")
	later := sealOne(t, c, client.Write{Key: []byte("key"), Value: []byte("later")})
	Eventually(t, func() error {
		if askDirectly(archive, purged) == nil {
			t.Fatal("it proves the purged epoch once the others are back")
		}
		return askDirectly(archive, later)
	})
}

// The operator forgets the archive's machine in the full stop. Its release serves without a lease.
func TestRetainFailsBesideAnArchiveThatWasNotUpgraded(t *testing.T) {
	t.Parallel()
	s := startOldSite(t, FifthRelease)
	s.join("--archive")
	archive, others := s.machines[len(s.machines)-1], s.machines[:len(s.machines)-1]
	cutPower(t, others)
	for _, m := range others {
		m.restart(Binary(t))
	}
	for _, m := range others {
		m.awaitReady()
	}
	retain := func() Output { return Run(t, "", "retain", "1s", "--config", s.config) }
	retain().want(t, 1, "archive-1 may still run an earlier release")

	archive.restart(Binary(t))
	archive.awaitReady()
	archive.stop()
	retain().want(t, 0, "")
}
