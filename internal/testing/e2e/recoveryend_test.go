package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/sys/bucket/buckettest"
	"github.com/shardroot/shardroot/verify"
)

// This file tests that only one cluster is left after a recovery, and no right that had ended.

// TestTheDrillAsPrinted runs the commands of docs/recovery.md, first on the old machines and then on others.
func TestTheDrillAsPrinted(t *testing.T) {
	t.Parallel()
	const page = "recovery.md"
	server, m := buckettest.Start(t, devcluster.FreePorts), newManual(t)
	url := server.Place("registry").URL
	step := func(text string, replace ...string) string {
		return strings.NewReplacer(append(replace, "s3://backups/registry", url)...).Replace(m.localize.Replace(shellBlock(t, page, text)))
	}
	backUp := func(config, key string) {
		m.run(m.localize.Replace(`ssh 10.0.0.8 shardroot join --no-serve /var/lib/shardroot $(shardroot invite 10.0.0.8 --archive --bucket ` + url + `)
			ssh 10.0.0.8 systemctl enable --now shardroot`))
		c := &Cluster{Client: Open(t, filepath.Join(m.dir, config))}
		awaitBackedUp(t, c, sealOne(t, c, client.Write{Key: []byte(key)})+1)
	}
	m.run("export " + strings.Join(server.Environment(), " ") + "\n")
	// A merge changes the root, and init --from would rightly warn if a loaded machine's archive were far behind that.
	m.run(strings.Replace(m.localize.Replace(shellBlock(t, "operations.md", "shardroot init")), "shardroot init", "shardroot init --no-merges", 1))
	m.follow("operations.md", "systemctl enable")
	m.run(`for k in k1 k2 k3; do shardroot recovery-key new $k; done
		shardroot recovery-key appoint k1.pub k2.pub k3.pub || true # No archive backs that up yet.
		shardroot issue publisher acme --all-keys --out acme
		mkdir kept && cp -r reg/{reader.json,authority.pem,issued} kept`)
	backUp("reg/client.json", "first")

	// An operator who only stops the old machines cannot start them again by mistake.
	m.run(step("systemctl stop", " && mv /var/lib/shardroot /var/lib/shardroot.$(date +%s)", ""))
	m.run(step("--recovery-key"))
	m.run(`for host in $hosts; do tar -C new/machines/$host -c . | tar -C $host/shardroot -x --skip-old-files; done`)
	mixed := filepath.Join(m.dir, "127.0.0.1", "shardroot")
	for _, args := range [][]string{{"serve", mixed}, {"ready", mixed}, {"sealer", "--dir", filepath.Join(mixed, "sealer-1")}} {
		if out := Run(t, "", args...); out.Code == 0 || !strings.Contains(out.Stderr, "also has files of root log 1") {
			t.Fatalf("%q gave %+v", args, out)
		}
	}

	m.run(step("systemctl stop"))
	m.run(step("systemctl enable"))
	m.run(`shardroot revoke publisher acme || test $? = 1; ! shardroot --config acme/client.json put revoked v`)
	if out := m.run(`shardroot join --no-serve 127.0.0.6/shardroot.* $(shardroot invite --machines 1 --domain volunteers) || true`); !strings.Contains(out, "is of root log 0") {
		t.Errorf("a volunteer's join beside its old node printed %q", out)
	}
	backUp("new/client.json", "second")

	m.run(`for host in $hosts 127.0.0.8; do ssh $host 'systemctl stop shardroot && rm -r /var/lib/shardroot'; done; rm -r new`)
	m.run(step("--recovery-key", "127.0.0.", "127.0.0.1"))
	m.run(step("systemctl enable"))
	c := Open(t, filepath.Join(m.dir, "new", registry.ReaderFile))
	have := contents(t, c)
	if _, ok := have["first"]; !ok || len(have) != 2 || c.Key().Log() != 2 {
		t.Errorf("root log %d has %q, want both records in log 2", c.Key().Log(), have)
	}
}

// serveWithoutArchive starts the machines that init wrote in a folder.
func (d *drill) serveWithoutArchive(dir string) {
	d.current = dir
	for _, folder := range d.machines() {
		if filepath.Base(folder) != "archive" {
			d.serve(folder)
		}
	}
}

func (d *drill) stopped(processes string) []string {
	return must(filepath.Glob(filepath.Join(d.current, "machines", "*", processes, "handed-over")))
}

func (d *drill) unmark() {
	for _, mark := range d.stopped("*") {
		Check(d, os.Remove(mark))
	}
}

// showNode posts a key to the old cluster's second seed.
func (d *drill) showNode(key []byte) (status int, _ error) {
	seed := must(client.LoadConfig(d.kept(registry.ReaderFile))).Seeds[1]
	reply, err := http.DefaultClient.Do(must(http.NewRequestWithContext(d.Context(), http.MethodPost, seed+httpwire.PathHandover, bytes.NewReader(key))))
	if err != nil {
		return 0, err
	}
	return reply.StatusCode, reply.Body.Close()
}

// awaitStopped repeats a step until so many of some processes have stopped for good.
func (d *drill) awaitStopped(processes string, count int, step func()) {
	d.Helper()
	Eventually(d, func() error {
		if step(); len(d.stopped(processes)) < count {
			return fmt.Errorf("only %q have stopped", d.stopped(processes))
		}
		return nil
	})
}

func (d *drill) currentKey() []byte {
	return must(client.LoadConfig(filepath.Join(d.current, registry.ReaderFile))).RegistryKey
}

func TestWhoeverKnowsTheHandoverStopsTheOldCluster(t *testing.T) {
	t.Parallel()
	d := startDrill(t, quickBeats)
	d.appoint("k1")
	d.keepOffline()
	old, oldKey := d.current, d.currentKey()
	d.awaitBackedUp(d.open(nil).put(t, "a", ""))
	d.kill()

	// One machine comes back while the registry is being recovered.
	d.serve(d.machines()[0])
	d.restore("second", "k1")
	key := d.currentKey()
	d.current = old
	d.awaitStopped("*", 2, func() {})
	d.kill()
	d.run("node", "--dir", filepath.Dir(d.stopped("node-*")[0])).want(t, exitRefused, "restored on another cluster")

	// Had it not been told, the whole cluster would seal again.
	d.unmark()
	d.serveWithoutArchive(old)
	d.open(nil).put(t, "a", "lost")
	forged := bytes.Clone(key)
	forged[len(forged)-1] ^= 1
	for name, shown := range map[string][]byte{"its own key": oldKey, "a forged hand-over": forged, "nothing": nil} {
		if status, err := d.showNode(shown); status != http.StatusBadRequest {
			t.Errorf("a node that was shown %s answered %d (%v)", name, status, err)
		}
	}
	if status, err := d.showNode(key); status != http.StatusNoContent {
		t.Errorf("a node that was shown the hand-over answered %d (%v)", status, err)
	}
	d.awaitStopped("sealer-*", 3, func() {})
	d.awaitStopped("node-*", 1, func() {})
}

func TestTheOldSealersStopThoughTheBackupMissedASuccession(t *testing.T) {
	t.Parallel()
	d := startDrill(t, quickBeats)
	d.appoint("k1", "k2", "k3")
	d.keepOffline()
	c, old := d.open(nil), d.current
	d.loseLastEpochs(c.put(t, "a", ""), func() {
		d.operate("recovery-key", "appoint", d.kept("k1.pub"), d.kept("k2.pub")) // It says that this is not backed up.
		if len(c.get(t, "a", c.put(t, "a", "")).Signed.Successions) != 1 {
			t.Fatal("no succession has dismissed k3")
		}
	})
	d.restore("second", "k1", "k3")
	byDismissed := d.currentKey()
	d.restore("third", "k1", "k2")
	byAppointed := d.currentKey()

	d.serveWithoutArchive(old)
	for epoch, end := c.put(t, "a", ""), c.put(t, "a", "")+40; epoch < end; epoch = c.put(t, "a", "") {
		_, _ = d.showNode(byDismissed) // The writes show that it goes on.
	}
	if stopped := d.stopped("*"); len(stopped) > 0 {
		t.Fatalf("a dismissed key has stopped %q", stopped)
	}
	d.awaitStopped("sealer-*", 3, func() { _, _ = d.showNode(byAppointed) }) // It passes only some on.

	// In the bucket, the first hand-over counts too.
	d.kill()
	d.unmark()
	d.serveWithoutArchive(old)
	d.serve(filepath.Join(old, "machines", "archive"))
	// A sealer judges a branch by its ledger, and the last may never get one once the others have gone.
	d.awaitStopped("sealer-*", 2, func() {})
}

func TestRecoveredFoldersStartOnlyOnce(t *testing.T) {
	t.Parallel()
	d := startDrill(t, quickBeats)
	d.appoint("k1")
	d.keepOffline()
	d.awaitBackedUp(d.open(nil).put(t, "a", ""))
	d.kill()
	d.restore("replaced", "k1")
	d.restore("second", "k1")
	second, copied := d.current, filepath.Join(d.dir, "copy")
	Check(t, os.CopyFS(copied, os.DirFS(second)))

	d.serveWithoutArchive(filepath.Join(d.dir, "replaced"))
	d.awaitStopped("sealer-*", 3, func() {})
	d.kill()

	d.current = second
	d.serveAll()
	Eventually(t, func() error {
		if left := must(filepath.Glob(filepath.Join(second, "machines", "*", "*", registry.ClaimFile))); len(left) > 0 {
			return fmt.Errorf("%q still have the bucket's credential", left)
		}
		return nil
	})
	d.kill()

	d.serveWithoutArchive(copied)
	for _, machine := range d.machines() {
		Eventually(t, func() error {
			if out := d.run("ready", "--timeout=2s", machine); out.Code == 0 {
				t.Fatal("the copy has started too")
			} else if !strings.Contains(out.Stderr, "another copy of this folder has claimed") {
				return fmt.Errorf("got %+v", out)
			}
			return nil
		})
	}
	if root, err := d.open(nil).Root(t.Context(), client.MinEpoch(2*verify.LogEpochs+1)); err == nil {
		t.Errorf("the copy has sealed epoch %d", root.Epoch)
	}
}

func TestARecoveredSealerSaysThatItsBucketHangs(t *testing.T) {
	t.Parallel()
	d := stoppedDrill(t)
	d.restore("second", "k1")
	d.bucket.Inject(buckettest.Hang)
	d.serveWithoutArchive(d.current)
	var said Output
	Eventually(t, func() error {
		if said = d.run("ready", "--timeout=2s", d.machines()[0]); !strings.Contains(said.Stderr, "no right to a first start") {
			return fmt.Errorf("got %+v", said)
		}
		return nil
	})
	said.want(t, 1, "must claim the first start in the backup")
	d.bucket.Inject(nil)
	d.awaitReady()
}

// stoppedDrill has appointed k1, and lost its power once a write was backed up.
func stoppedDrill(t *testing.T) *drill {
	d := startDrill(t, quickBeats)
	d.appoint("k1")
	d.keepOffline()
	d.awaitBackedUp(d.open(nil).put(t, "a", ""))
	d.kill()
	return d
}

func TestASecondRecoveryFindsTheFirstOnOtherMachines(t *testing.T) {
	t.Parallel()
	d := stoppedDrill(t)
	away := must(client.LoadConfig(d.kept(registry.ReaderFile)))
	away.Seeds = []string{fmt.Sprint("http://127.0.0.1:", devcluster.FreePorts(1))}
	Check(t, away.Save(d.kept(registry.ReaderFile)))
	d.restore("second", "k1")
	d.serveAll()
	d.run(d.restoreArgs("third", "k1")...).want(t, 4, "still sealing")
	d.operate("put", "a", "stays").want(t, 0, "")

	// One of its machines is left, and is stopped for good.
	d.kill()
	left := d.machines()[0]
	d.serve(left)
	Eventually(t, func() error {
		if out := d.run("ready", "--timeout=2s", left); !strings.Contains(out.Stderr, "no sealer has sent") {
			return fmt.Errorf("got %+v", out)
		}
		return nil
	})
	d.restore("third", "k1")
	d.current = filepath.Join(d.dir, "second")
	d.awaitStopped("node-*", 1, func() {})
}

// refuseHandover fails only the last put of the first one.
func refuseHandover(w http.ResponseWriter, r *http.Request, server http.Handler) {
	if r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "/handovers/0") {
		buckettest.Full(w, r, server)
	} else {
		server.ServeHTTP(w, r)
	}
}

func TestAnAbandonedRecoveryLosesNoLaterWrite(t *testing.T) {
	t.Parallel()
	d := stoppedDrill(t)
	d.bucket.Inject(refuseHandover)
	d.tryRestore("abandoned", "k1").want(t, 1, "record the hand-over")
	d.bucket.Inject(nil)

	// The power returns, and is lost again.
	d.serveAll()
	c := d.open(nil)
	later := c.put(t, "a", "later")
	d.awaitBackedUp(later)
	d.kill()
	id := c.Key().ID()
	store, ballots := d.bucket.Store(t, "registry"), fmt.Sprintf("%x/handovers/0.ballots", id[:8])
	// The folder that proposed it is refused too.
	for _, name := range []string{"second", "abandoned"} {
		d.tryRestore(name, "k1").want(t, 1, "delete "+d.url+"/"+ballots)
	}
	for _, entry := range must(store.List(t.Context(), ballots)) {
		Check(t, store.Delete(t.Context(), ballots+"/"+entry.Name))
	}
	done := d.restore("second", "k1")
	d.serveAll()
	if got := c.get(t, "a", done.FirstEpoch); done.Base < later || string(got.Value) != "later" {
		t.Errorf("the base is epoch %d, with %q; want the write of epoch %d", done.Base, got.Value, later)
	}
}

func TestARecoveryFinishesAnEqualOneThatWasInterrupted(t *testing.T) {
	t.Parallel()
	d := stoppedDrill(t)
	d.bucket.Inject(refuseHandover)
	d.tryRestore("second", "k1").want(t, 1, "record the hand-over")
	d.bucket.Inject(nil)
	if done := d.restore("second", "k1"); done.Log != 3 {
		t.Errorf("got root log %d, want one that follows the interrupted hand-over and the one that finished it", done.Log)
	}
	d.serveAll()
}

func TestRevokingAnOperatorEndsTheUnsignedWritesThatARecoveryKept(t *testing.T) {
	t.Parallel()
	d := startDrill(t, quickBeats)
	d.operate("issue", "operator", "leaver", "--out", d.kept("leaver")).want(t, 0, "")
	for _, name := range []string{"forgotten", "renewed"} {
		d.operate("issue", "publisher", name, "--all-keys", "--out", d.kept(name)).want(t, 0, "")
		d.operate("credential", "allow-unsigned", d.kept(name+"/"+registry.PublisherFile), "--operator", d.kept("leaver/"+registry.OperatorFile)).want(t, 0, "")
	}
	d.appoint("k1")
	d.keepOffline()
	d.awaitBackedUp(d.open(nil).put(t, "a", ""))
	d.kill()
	d.restore("second", "k1")
	d.serveAll()
	d.addArchive()
	d.awaitBackedUp(d.open(nil).put(t, "a", ""))
	node := &Cluster{Cluster: &devcluster.Cluster{Nodes: []*devcluster.Process{{WriteURL: must(registry.ReadMachine(d.machines()[0]))[0].Self.WriteURL}}}}
	want := func(name string, status int) {
		t.Helper()
		if got := putUnsigned(t, node, shell{config: d.kept(name + "/" + registry.ClientFile)}, name); got != status {
			t.Errorf("the unsigned write of %q got status %d, want %d", name, got, status)
		}
	}
	d.operate("revoke", "publisher", "other", "--unlisted").want(t, 0, "")
	want("forgotten", http.StatusOK)
	d.operate("credential", "allow-unsigned", d.kept("renewed/"+registry.PublisherFile)).want(t, 0, "")
	d.operate("revoke", "operator", "leaver", "--unlisted").want(t, 0, "")
	want("forgotten", http.StatusForbidden)
	want("renewed", http.StatusOK)
}

func TestAPurgeSaysThatItKeepsTheObjectsFromBeforeARecovery(t *testing.T) {
	t.Parallel()
	d := startDrill(t, quickBeats)
	d.appoint("k1")
	d.keepOffline()
	d.awaitBackedUp(d.open(nil).put(t, "a", ""))
	d.kill()
	d.restore("second", "k1")
	d.serveAll()
	d.addArchive()
	d.awaitBackedUp(d.open(nil).put(t, "a", ""))
	d.operate("retain", "1s").want(t, 0, "KEEPS the objects from before the registry was recovered")
}
