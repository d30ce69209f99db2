package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/format/wire"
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
