package e2e

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/archivist/objects"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/internal/sys/bucket/buckettest"
	"github.com/shardroot/shardroot/internal/sys/lockfile"
	"github.com/shardroot/shardroot/verify"
)

// A drill has three machines and a bucket, and what an operator keeps away from them.
type drill struct {
	*testing.T
	bucket       *buckettest.Server
	url          string
	dir, offline string
	archivePort  int
	// current is the folder that init last wrote. running are the processes that serve it.
	current string
	running []*exec.Cmd
}

// startDrill founds a registry with an archive and three recovery keys.
func startDrill(t *testing.T, initFlags ...string) *drill {
	d := foundDrill(t, initFlags...)
	d.addArchive()
	return d
}

// foundDrill leaves the archives to its caller.
func foundDrill(t *testing.T, initFlags ...string) *drill {
	d := &drill{T: t, bucket: buckettest.Start(t, devcluster.FreePorts), dir: t.TempDir(), offline: t.TempDir(), archivePort: devcluster.FreePorts(2)}
	d.url, d.current = d.bucket.Place("registry").URL, filepath.Join(d.dir, "first")
	machines := "host,port,domain\n"
	for i := range 3 {
		machines += fmt.Sprintf("127.0.0.1,%d,rack-%d\n", devcluster.FreePorts(5), i)
	}
	Check(t, os.WriteFile(d.kept("machines.csv"), []byte(machines), 0o600))
	d.run(append([]string{"init", "--dir", d.current, "--machines", d.kept("machines.csv"), "--shards=6", "--slots=64", "--page-records=16"}, initFlags...)...).want(t, 0, "")
	t.Cleanup(d.kill)
	d.serveAll()
	for _, key := range []string{"k1", "k2", "k3"} {
		d.run("recovery-key", "new", d.kept(key)).want(t, 0, "offline")
	}
	return d
}

func (d *drill) kept(name string) string { return filepath.Join(d.offline, name) }

func (d *drill) run(args ...string) Output {
	d.Helper()
	return runWith(d.T, d.bucket.Environment(), args...)
}

// operate runs a command with the config that init last wrote.
func (d *drill) operate(args ...string) Output {
	d.Helper()
	return d.run(append(args, "--config", filepath.Join(d.current, registry.ClientFile))...)
}

func (d *drill) appoint(keys ...string) {
	d.Helper()
	args := []string{"recovery-key", "appoint"}
	for _, key := range keys {
		args = append(args, d.kept(key+registry.PublicSuffix))
	}
	d.operate(args...).want(d.T, 0, "a restore takes")
	d.awaitCharter()
}

func (d *drill) awaitCharter() {
	d.Helper()
	Eventually(d, func() error {
		if out := d.operate("recovery-key", "list", "--json"); !strings.Contains(out.Stdout, `"backed_up":true`) {
			return fmt.Errorf("got %+v", out)
		}
		return nil
	})
}

// keepOffline copies the configs and the authority away from the machines.
func (d *drill) keepOffline() {
	for _, name := range []string{registry.ClientFile, registry.ReaderFile, registry.AuthorityFile} {
		Check(d, os.WriteFile(d.kept(name), readFile(d.T, filepath.Join(d.current, name)), 0o600))
	}
}

func (d *drill) serve(folder string) {
	log, err := os.OpenFile(filepath.Join(d.dir, "log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	Check(d, err)
	defer log.Close()
	cmd := daemon.Child(context.Background(), []string{Binary(d), "serve", folder, "--memory=256MiB"}, log)
	Check(d, cmd.Start())
	d.running = append(d.running, cmd)
}

func (d *drill) machines() []string {
	folders, err := filepath.Glob(filepath.Join(d.current, "machines", "*"))
	Check(d, err)
	return folders
}

func (d *drill) serveAll() {
	for _, folder := range d.machines() {
		d.serve(folder)
	}
	Eventually(d, func() error {
		if out := d.operate("put", "started", filepath.Base(d.current)); out.Code != 0 {
			return fmt.Errorf("got %+v", out)
		}
		return nil
	})
}

// awaitReady waits until each process has all that it should.
func (d *drill) awaitReady() {
	for _, folder := range d.machines() {
		Eventually(d, func() error {
			if out := d.run("ready", folder); out.Code != 0 {
				return fmt.Errorf("got %+v", out)
			}
			return nil
		})
	}
}

func (d *drill) addArchive() { d.joinArchive("archive", fmt.Sprint("--port=", d.archivePort)) }

func (d *drill) joinArchive(name string, flags ...string) {
	folder := filepath.Join(d.current, "machines", name)
	invitation := d.operate(append([]string{"invite", "127.0.0.1", "--archive", "--bucket", d.url}, flags...)...).want(d.T, 0, "").Stdout
	d.run("join", "--no-serve", folder, strings.TrimSpace(invitation)).want(d.T, 0, "")
	d.serve(folder)
}

func (d *drill) awaitBackedUp(epoch uint64) {
	d.Helper()
	awaitBackedUp(d.T, &Cluster{Client: Open(d, filepath.Join(d.current, registry.ReaderFile))}, epoch)
}

// kill ends every process at once, as a power cut does, and waits until their ports are free.
func (d *drill) kill() {
	for _, cmd := range d.running {
		_ = syscall.Kill(cmd.Process.Pid, syscall.SIGKILL) // It may have ended. Its children die with it.
	}
	for _, cmd := range d.running {
		_ = cmd.Wait() // It was killed.
	}
	if d.running = nil; d.Failed() {
		log := readFile(d.T, filepath.Join(d.dir, "log"))
		d.Logf("%s", log[max(0, len(log)-20000):])
	}
	folders, _ := filepath.Glob(filepath.Join(d.current, "machines", "*", "*", registry.DataDir))
	Eventually(d, func() error {
		if i := slices.IndexFunc(folders, func(dir string) bool { return lockfile.Holder(dir) != 0 }); i >= 0 {
			return fmt.Errorf("%s is in use", folders[i])
		}
		return nil
	})
}

func (d *drill) restoreArgs(name string, keys ...string) []string {
	args := []string{"--config", d.kept(registry.ReaderFile), "init", "--dir", filepath.Join(d.dir, name), "--from", d.url, "--machines", d.kept("machines.csv"), "--json"}
	for _, key := range keys {
		args = append(args, "--recovery-key", d.kept(key))
	}
	return args
}

type restoredJSON struct {
	Log        uint64    `json:"log"`
	FirstEpoch uint64    `json:"first_epoch"`
	Base       uint64    `json:"base_epoch"`
	BaseTime   time.Time `json:"base_time"`
	RevokedBy  uint64    `json:"revocations_epoch"`
}

// acceptLag returns the flag that init --from has named, if its only warning was of an archive that was behind, as on a loaded machine.
func acceptLag(t *testing.T, said string) string {
	named := regexp.MustCompile(`with --epoch (\d+)`).FindStringSubmatch(said)
	if named == nil || strings.Count(said, "Warning: ") != 1 || !strings.Contains(said, "well past the base") {
		return ""
	}
	t.Logf("the archive was behind: %s", said)
	return "--epoch=" + named[1]
}

func (d *drill) tryRestore(name string, keys ...string) Output {
	d.Helper()
	out := d.run(d.restoreArgs(name, keys...)...)
	if accept := acceptLag(d.T, out.Stderr); accept != "" {
		out = d.run(append(d.restoreArgs(name, keys...), accept)...)
	}
	return out
}

// restore runs init --from, and does not start the result.
func (d *drill) restore(name string, keys ...string) (done restoredJSON) {
	d.Helper()
	out := d.tryRestore(name, keys...).want(d.T, 0, "")
	if Check(d, json.Unmarshal([]byte(out.Stdout), &done)); strings.Contains(out.Stderr, "lacks the roots") {
		d.Errorf("the restore warned: %s", out.Stderr)
	}
	d.current = filepath.Join(d.dir, name)
	return done
}

// A toldClient records each loss that it is told of.
type toldClient struct {
	*client.Client
	losses chan client.Loss
}

// open returns a client with a config from before the loss.
func (d *drill) open(known *verify.SignedRoot) toldClient {
	config, err := client.LoadConfig(d.kept(registry.ClientFile))
	Check(d, err)
	c := toldClient{losses: make(chan client.Loss, 16)}
	options := client.Options{OnLoss: func(loss client.Loss) { c.losses <- loss }}
	if known != nil {
		options.KnownRoot = known.Bytes()
	}
	c.Client, err = client.New(config, options)
	Check(d, err)
	d.Cleanup(c.Close)
	return c
}

// put seals a write, which a client that has waited through an outage may have to make again.
func (c toldClient) put(t *testing.T, key, value string) (epoch uint64) {
	t.Helper()
	Eventually(t, func() error {
		r, err := c.Put(t.Context(), []byte(key), []byte(value))
		if epoch = r.Epoch; err == nil && r.Outcome != client.Sealed {
			err = fmt.Errorf("got %+v", r)
		}
		return err
	})
	return epoch
}

func (c toldClient) get(t *testing.T, key string, minEpoch uint64) (answer *client.Answer) {
	t.Helper()
	Eventually(t, func() (err error) {
		answer, err = c.Get(t.Context(), []byte(key), client.MinEpoch(minEpoch))
		return err
	})
	return answer
}

// wantLoss requires that c has been told of one loss after a base, or with a zero base of none.
func (c toldClient) wantLoss(t *testing.T, base uint64) {
	t.Helper()
	var got []uint64
	for len(c.losses) > 0 {
		got = append(got, (<-c.losses).Base)
	}
	if want := slices.DeleteFunc([]uint64{base}, func(e uint64) bool { return e == 0 }); !slices.Equal(got, want) {
		t.Errorf("the client was told of losses after the epochs %v, want %v", got, want)
	}
}

// browserScript reads each key that it is given, or for "watch" follows kept/, with the status page's own copy of the browser client.
const browserScript = `
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
const { Client } = await import("data:text/javascript;base64," + readFileSync(process.argv[1], "base64"));
const config = JSON.parse(readFileSync(process.argv[2], "utf8"));
const lostAfter = [];
const client = await Client.create({ registryKey: config.registry_key, nodes: config.seeds, history: config.history, onLoss: ({ base }) => lostAfter.push(base) });
const text = (bytes) => new TextDecoder().decode(bytes);
let [watcher, steps] = [undefined, []];
async function watch(epoch) {
  watcher ??= await client.watch({ prefix: "kept/", checkHistory: true, epoch });
  while (watcher.header.epoch < epoch) {
    const { lost, changes } = await watcher.next();
    steps.push(...(lost ? ["lost"] : []), ...changes.map(({ value }) => text(value)));
  }
  return "steps:" + steps;
}
for await (const line of createInterface({ input: process.stdin })) {
  const [key, minEpoch] = line.split(" ");
  const asked = key === "watch" ? watch(Number(minEpoch)) : client.get(key, { minEpoch: Number(minEpoch) }).then(({ value }) => text(value));
  const answer = await asked.catch((error) => "failed: " + error);
  console.log(answer, JSON.stringify(lostAfter));
}
`

// browser starts that, and returns what requires its answer.
func (d *drill) browser() (want func(key string, minEpoch uint64, answer string)) {
	if _, err := exec.LookPath("node"); err != nil {
		Lacks(d, "node", err)
	}
	cmd := exec.CommandContext(d.Context(), "node", "--input-type=module", "-e", browserScript, "../../app/webui/static/shardroot.js", d.kept(registry.ReaderFile))
	in, err := cmd.StdinPipe()
	Check(d, err)
	out, err := cmd.StdoutPipe()
	Check(d, err)
	cmd.Stderr = os.Stderr
	Check(d, cmd.Start())
	d.Cleanup(func() { _ = cmd.Wait() }) // The test's context has ended it.
	lines := bufio.NewScanner(out)
	return func(key string, minEpoch uint64, answer string) {
		d.Helper()
		Eventually(d, func() error {
			if _, err := fmt.Fprintln(in, key, minEpoch); err != nil || !lines.Scan() {
				d.Fatalf("the browser client has ended: %v", err)
			} else if lines.Text() != answer {
				return fmt.Errorf("the browser client says %q, want %q", lines.Text(), answer)
			}
			return nil
		})
	}
}

// An acknowledgement is that of the keys of one write or transaction, each of which has its own name for a value.
type acknowledgement struct {
	keys  []string
	epoch uint64
	at    time.Time
}

// load writes new keys in every shard, plainly, in transactions and under a kept prefix, until stop is called.
func load(c *client.Client) (stop func() []acknowledgement) {
	ctx, cancel := context.WithCancel(context.Background())
	var writers sync.WaitGroup
	var mu sync.Mutex
	var all []acknowledgement
	for w := range 90 {
		writers.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				name := fmt.Sprintf("%c%d.%d", '!'+w, w, n)
				keys := [][]string{{name}, {"kept/" + name}, {name + "/a", "\xf0" + name + "/b"}}[w%3]
				var txn client.Txn
				for _, key := range keys {
					txn.Writes = append(txn.Writes, client.Write{Key: []byte(key), Value: []byte(key)})
				}
				var r client.Result
				if len(keys) > 1 {
					r, _ = c.Commit(ctx, txn) // Only acknowledgements count.
				} else {
					r, _ = c.Put(ctx, txn.Writes[0].Key, txn.Writes[0].Value)
				}
				mu.Lock()
				if r.Outcome == client.Sealed {
					all = append(all, acknowledgement{keys, r.Epoch, time.Now()})
				}
				mu.Unlock()
			}
		})
	}
	return func() []acknowledgement {
		cancel()
		writers.Wait()
		return all
	}
}

// TestTheDrill is that of docs/recovery.md.
func TestTheDrill(t *testing.T) {
	t.Parallel()
	d := startDrill(t)
	d.appoint("k1", "k2", "k3")
	d.operate("keep-history", "kept/").want(t, 0, "")
	for _, name := range []string{"good", "gone"} {
		d.operate("issue", "publisher", name, "--all-keys", "--out", d.kept(name)).want(t, 0, "")
	}
	d.operate("revoke", "publisher", "gone").want(t, 0, "")
	d.awaitCharter()
	d.keepOffline()

	c, early, browser := d.open(nil), d.open(nil), d.browser()
	first := c.put(t, "kept/a", "1")
	second := c.put(t, "kept/a", "2")
	receipt := early.get(t, "kept/a", second).Receipt()
	browser("kept/a", second, "2 []")
	stop := load(c.Client)
	d.awaitBackedUp(c.put(t, "under load", "") + 6)
	d.run(d.restoreArgs("too soon", "k1", "k2")...).want(t, 4, "is still sealing")

	d.kill()
	acknowledged := stop()
	Check(t, os.RemoveAll(d.current))
	d.run(d.restoreArgs("second", "k3")...).want(t, 1, "takes 2 of the registry's 3")
	done := d.restore("second", "k3", "k1")
	d.serveAll()

	after := c.put(t, "kept/a", "3")
	if done.Log != 1 || done.FirstEpoch != verify.LogEpochs || after <= done.FirstEpoch {
		t.Fatalf("got %+v and a write in epoch %d, want root log 1", done, after)
	}
	var have map[string]string
	Eventually(t, func() error { // A shard may still be loading.
		have = map[string]string{}
		for segment, err := range c.Range(t.Context(), verify.Question{}) {
			if err != nil {
				return err
			}
			for _, r := range segment.Records {
				have[string(r.Key)] = string(r.Value)
			}
		}
		return nil
	})
	lost, last := 0, time.Time{}
	for _, a := range acknowledged {
		for _, key := range a.keys {
			if declared := c.Key().IsLost(a.epoch); declared != (a.epoch > done.Base) || declared == (have[key] == key) {
				t.Errorf("%q was acknowledged with epoch %d, after which the base is %d; it is now %q, and declared lost: %v", key, a.epoch, done.Base, have[key], declared)
			}
		}
		if last = a.at; a.epoch > done.Base {
			lost++
		}
	}
	for key := range maps.Keys(have) {
		if name, isPart := strings.CutSuffix(key, "/a"); isPart && key != "kept/a" && have["\xf0"+name+"/b"] == "" {
			t.Errorf("only half of the transaction %q is there", name)
		}
	}
	t.Logf("%d of %d acknowledgements were lost; the last came %v after the base", lost, len(acknowledged), last.Sub(done.BaseTime))
	if told := len(c.losses) > 0; lost > 0 && !told || lost == len(acknowledged) {
		t.Errorf("%d of %d were lost, and the publisher was told: %v", lost, len(acknowledged), told)
	}

	// Readers carry on from a root before the base, running or started again.
	for _, reader := range []toldClient{early, d.open(must(verify.ParseSignedRoot(receipt.SignedRoot)))} {
		if got := reader.get(t, "kept/a", after); string(got.Value) != "3" {
			t.Errorf("got %q, want 3", got.Value)
		}
		reader.wantLoss(t, 0)
	}
	browser("kept/a", after, "3 []")
	if claim, err := verify.NewVerifier(c.Key()).CheckReceipt(receipt); err != nil || claim.Signed.Lost {
		t.Errorf("the old receipt gives %+v (%v), want it to hold", claim, err)
	}
	var versions []uint64
	for v, err := range c.History(t.Context(), []byte("kept/a"), 0) {
		Check(t, err)
		versions = append(versions, v.Epoch)
	}
	if want := []uint64{after, second, first}; !slices.Equal(versions, want) {
		t.Errorf("got versions of the epochs %v, want %v", versions, want)
	}
	if v, err := c.GetAsOf(t.Context(), []byte("kept/a"), first); err != nil || string(v.Value) != "1" {
		t.Errorf("as of epoch %d got %+v (%v), want 1", first, v, err)
	}
	if root, err := c.RootAt(t.Context(), done.BaseTime.Add(time.Millisecond)); !errors.Is(err, client.ErrAmbiguousTime) {
		t.Errorf("just after the base got the root %+v (%v), want none", root, err)
	}
	for name, code := range map[string]int{"good": 0, "gone": 4} {
		d.run("--config", filepath.Join(d.kept(name), registry.ClientFile), "put", name, "v").want(t, code, "")
	}
	if r, err := c.Commit(t.Context(), client.Txn{Writes: []client.Write{{Key: []byte("!")}, {Key: []byte("\xfe")}}}); err != nil || r.Outcome != client.Sealed {
		t.Errorf("a transaction ended %+v (%v)", r, err)
	}
	d.awaitReady()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const quickBeats = "--epoch-interval=250ms"

// loseLastEpochs kills the cluster after lose has run with the bucket down.
func (d *drill) loseLastEpochs(backedUp uint64, lose func()) {
	d.awaitBackedUp(backedUp)
	d.bucket.Inject(buckettest.Down)
	lose()
	d.kill()
	d.bucket.Inject(nil)
}

func TestALossIsDeclaredAndTheOldClusterCannotComeBack(t *testing.T) {
	t.Parallel()
	released, d := Release(t, FifthRelease), startDrill(t, quickBeats)
	d.appoint("k1")
	d.operate("keep-history", "kept/").want(t, 0, "")
	d.keepOffline()
	c, browser, old := d.open(nil), d.browser(), d.current
	stayed := c.put(t, "kept/a", "stays")
	var lost *client.Answer
	var watchers []*client.Watcher
	importing := exec.CommandContext(t.Context(), Binary(t), "--config", d.kept(registry.ClientFile), "import", "-")
	imported, said := must(importing.StdinPipe()), new(strings.Builder)
	importing.Stderr = said
	Check(t, importing.Start())
	watch := func(state string, more ...string) Output {
		return d.run(append([]string{"--config", d.kept(registry.ReaderFile), "watch", "--prefix=kept/", "--check-history", "--json", "--state", d.kept(state)}, more...)...)
	}
	d.loseLastEpochs(stayed, func() {
		// An object may have been on its way.
		c.get(t, "kept/a", c.put(t, "kept/a", "stays")+8)
		fmt.Fprintln(imported, `{"key":"imported","value":"lost"}`)
		Eventually(t, func() error {
			if !c.get(t, "imported", 0).Present {
				return errors.New("the import has not written")
			}
			return nil
		})
		lost = c.get(t, "kept/a", c.put(t, "kept/a", "lost"))
		browser("kept/a", lost.Epoch, "lost []")
		browser("watch", lost.Epoch, "steps: []")
		for _, epoch := range []uint64{stayed, lost.Epoch} {
			watchers = append(watchers, must(d.open(nil).Watch(t.Context(), client.WatchOptions{}, client.AtEpoch(epoch))))
			Check(t, watchers[len(watchers)-1].CheckHistory())
		}
		for _, state := range []string{"state", "bounded state"} {
			watch(state, fmt.Sprint("--until=", lost.Epoch)).want(t, 0, "")
		}
		RunProgram(t, released, "", "--config", d.kept(registry.ReaderFile), "get", "kept/a", fmt.Sprint("--epoch=", lost.Epoch)).want(t, 0, "lost")
		d.operate("keep-history", "late/").want(t, 0, "")
		Check(t, os.WriteFile(d.kept(registry.ReaderFile), readFile(t, filepath.Join(old, registry.ReaderFile)), 0o600))
	})
	Check(t, os.WriteFile(d.kept("receipt"), lost.Receipt().Bytes(), 0o600))
	done := d.restore("second", "k1")
	d.serveAll()

	fmt.Fprintln(imported, `{"key":"imported later","value":""}`)
	if err := errors.Join(imported.Close(), importing.Wait()); err == nil || !strings.Contains(said.String(), "is LOST") {
		t.Errorf("an import across the restore ended with %v and %q", err, said)
	}
	restarted := d.open(lost.Signed)
	for _, reader := range []toldClient{c, restarted} {
		if got := reader.get(t, "kept/a", done.FirstEpoch+1); string(got.Value) != "stays" {
			t.Errorf("got %q, want the value from before the base", got.Value)
		}
		reader.wantLoss(t, done.Base)
	}
	browser("kept/a", done.FirstEpoch+1, fmt.Sprintf("stays [%d]", done.Base))
	browser("watch", done.FirstEpoch+1, fmt.Sprintf("steps:lost,stays [%d]", done.Base))
	for _, w := range watchers {
		var update *client.Update
		// The backup may have idle epochs after the last write that stayed.
		for update == nil || update.Signed.Epoch <= done.Base && len(update.Changes) == 0 && !update.Lost {
			Eventually(t, func() (err error) {
				update, err = w.Next(t.Context())
				return err
			})
		}
		undone := slices.ContainsFunc(update.Changes, func(c client.Change) bool { return string(c.Value) == "stays" })
		if isLost := update.Since == lost.Epoch; update.Signed.Epoch != done.FirstEpoch || update.Lost != isLost || undone != isLost || update.NetOnly != (update.Since < done.Base) {
			t.Errorf("after the base %d a watcher took the step %+v to epoch %d", done.Base, update, update.Signed.Epoch)
		}
	}
	watch("state", fmt.Sprint("--until=", done.FirstEpoch+1)).want(t, 0, `"skipped":0,"changes":1,"since_lost":true`)
	watch("bounded state", fmt.Sprint("--until=", lost.Epoch+1)).want(t, 4, "lost when the registry was restored")
	if _, err := c.Get(t.Context(), []byte("kept/a"), client.AtEpoch(lost.Epoch)); !errors.Is(err, client.ErrLost) {
		t.Errorf("a read of a lost epoch gave %v", err)
	} else if v, err := d.open(nil).GetAsOf(t.Context(), []byte("kept/a"), lost.Epoch); !errors.Is(err, client.ErrLost) {
		t.Errorf("as of a lost epoch got %+v (%v)", v, err)
	} else if got, err := d.open(nil).Get(t.Context(), []byte("kept/a"), client.MinEpoch(lost.Epoch)); !errors.Is(err, client.ErrLost) {
		t.Errorf("a read that counts on a lost epoch got %+v (%v)", got, err)
	} else if root, err := c.Root(t.Context(), client.AtEpoch(1)); err != nil || root.Lost {
		t.Errorf("the root of epoch 1 is %+v (%v)", root, err)
	}
	browser("kept/a", lost.Epoch, fmt.Sprintf("failed: LostEpochError: epoch %d was lost when the registry was restored [%d]", lost.Epoch, done.Base))
	d.operate("verify", d.kept("receipt")).want(t, 0, "LOST")
	d.operate("keep-history", "late/").want(t, 0, "kept since epoch 1099")
	d.run("--config", d.kept(registry.ReaderFile), "get", "kept/a", fmt.Sprint("--epoch=", lost.Epoch)).want(t, 4, "lost when the registry was restored")
	for _, args := range [][]string{{"get", "kept/a"}, {"root"}, {"put", "released", "v"}} {
		if out := RunProgram(t, released, "", append(args, "--config", d.kept(registry.ClientFile))...); out.Code == 0 || out.Stdout != "" {
			t.Errorf("a released client's %q gave %+v, want a failure", args, out)
		} else {
			t.Logf("a released client's %q: %d %s", args, out.Code, out.Stderr)
		}
	}
	d.operate("get", "released").want(t, 3, "")

	// The old cluster returns to the same addresses, and seals on while its archive is away.
	d.kill()
	restored := filepath.Join(d.current, registry.ClientFile)
	d.current = old
	runTool(t, exec.CommandContext(t.Context(), "cp", "-a", old, old+" as it was"))
	for _, folder := range d.machines() {
		if filepath.Base(folder) != "archive" {
			d.serve(folder)
		}
	}
	unaware := d.open(nil)
	epoch := unaware.put(t, "kept/a", "old cluster")
	if !c.Key().IsLost(epoch) {
		t.Errorf("the old cluster has sealed epoch %d, which is not declared lost", epoch)
	}
	// Each client that knows the hand-over refuses it, and stops it.
	d.run("--config", restored, "revoke", "publisher", "founder", "--unlisted").want(t, 1, "not in root log 1")
	if got, err := c.Get(t.Context(), []byte("kept/a")); err == nil {
		t.Errorf("a client that has seen the hand-over read %q from the old cluster", got.Value)
	} else if got, err := c.Statement(t.Context(), 0); err == nil {
		t.Errorf("it took the old cluster's statement of epoch %d", got.Epoch)
	}
	awaitStopped := func() {
		Eventually(t, func() error {
			if stopped, err := filepath.Glob(filepath.Join(old, "machines", "*", "sealer-*", "handed-over")); err != nil || len(stopped) < 3 {
				return fmt.Errorf("only %q have stopped: %w", stopped, err)
			}
			return nil
		})
		d.kill()
	}
	awaitStopped()
	// So does its own archive, if no such client meets it.
	Check(t, errors.Join(os.RemoveAll(old), os.Rename(old+" as it was", old)))
	for _, folder := range d.machines() {
		d.serve(folder)
	}
	awaitStopped()
	sealer := must(filepath.Glob(filepath.Join(old, "machines", "*", "sealer-1")))[0]
	if out := d.run("sealer", "--dir", sealer); out.Code == 0 || !strings.Contains(out.Stderr, "restored on another cluster") {
		t.Errorf("an old sealer's next start gave %+v", out)
	}

	// The new cluster never had an archive, so a second restore loses all of its log.
	again := d.restore("third", "k1")
	if again.Log != 2 || again.Base != done.Base {
		t.Fatalf("got %+v, want root log 2 from epoch %d", again, done.Base)
	}
	d.serveAll()
	for _, reader := range []toldClient{c, unaware} {
		if got := reader.get(t, "kept/a", again.FirstEpoch+1); string(got.Value) != "stays" {
			t.Errorf("got %q, want the value from before the base", got.Value)
		}
		reader.wantLoss(t, done.Base)
	}
	browser("kept/a", again.FirstEpoch+1, fmt.Sprintf("stays [%d,%[1]d]", done.Base))
}

func TestARestoredRegistryIsBackedUpAndRestoredAgain(t *testing.T) {
	t.Parallel()
	d := startDrill(t, quickBeats)
	d.keepOffline()
	c, sleeper := d.open(nil), d.open(nil)
	sleeper.get(t, "a", c.put(t, "a", "first log"))
	d.awaitBackedUp(1)
	d.run(d.restoreArgs("none", "k1")...).want(t, 1, "has appointed no recovery keys")
	d.appoint("k1")
	d.appoint("k2")
	if chain := c.get(t, "a", c.put(t, "b", "")).Signed.Successions; len(chain) != 1 {
		t.Errorf("got %d successions, want the one that dismisses k1", len(chain))
	}
	seal(t, c.Client, 0, 3000)
	d.awaitBackedUp(c.put(t, "b", "first log"))
	away := must(client.LoadConfig(d.kept(registry.ReaderFile)))
	away.Seeds = []string{fmt.Sprint("http://127.0.0.1:", devcluster.FreePorts(1))}
	Check(t, away.Save(d.kept("away.json")))
	d.run(append(d.restoreArgs("out of reach", "k2"), "--config", d.kept("away.json"))...).want(t, 4, "still growing")
	d.awaitBackedUp(newestEpoch(t, c.Client))
	d.kill()
	d.run(d.restoreArgs("dismissed", "k1")...).want(t, 1, "is not one of the 1 recovery keys")

	// One restore is killed when it has signed, and another finds that the bucket refuses its hand-over.
	recording := make(chan struct{})
	d.bucket.Inject(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.Method != http.MethodPut {
			server.ServeHTTP(w, r)
			return
		}
		close(recording)
		buckettest.Hang(w, r, server)
	})
	interrupted := exec.CommandContext(t.Context(), Binary(t), d.restoreArgs("second", "k2")...)
	interrupted.Env = append(os.Environ(), d.bucket.Environment()...)
	said, ended := new(strings.Builder), make(chan error, 1)
	interrupted.Stderr = said
	Check(t, interrupted.Start())
	go func() { ended <- interrupted.Wait() }()
	select {
	case <-recording:
	case err := <-ended:
		t.Fatalf("the restore ended before it stored anything: %v\n%s", err, said)
	}
	_, _ = interrupted.Process.Kill(), <-ended // It had no time to end.
	if leaked := must(filepath.Glob(filepath.Join(d.dir, "second", "machines", "*", "*", "process.json"))); len(leaked) > 0 {
		t.Errorf("%q could start before the bucket had the hand-over", leaked)
	}
	d.bucket.Inject(buckettest.Full)
	d.run(d.restoreArgs("second", "k2")...).want(t, 1, "record the hand-over")
	d.bucket.Inject(nil)
	second := d.restore("second", "k2")
	if second.Log != 3 {
		t.Errorf("got root log %d, want 3, since the key has signed for two others", second.Log)
	}
	d.run(d.restoreArgs("second", "k2")...).want(t, 1, "is not empty")
	d.serveAll()
	d.addArchive()

	// A sealer that loses its disk gets the roots of both logs again.
	d.awaitBackedUp(c.put(t, "c", "second log"))
	d.kill()
	Check(t, os.RemoveAll(must(filepath.Glob(filepath.Join(d.current, "machines", "*", "sealer-2", registry.DataDir)))[0]))
	d.serveAll()
	d.awaitReady()
	d.operate("revoke", "publisher", "founder", "--unlisted").want(t, 0, "")
	d.awaitCharter()
	want, last := contents(t, Open(t, filepath.Join(d.current, registry.ReaderFile))), newestEpoch(t, c.Client)
	d.awaitBackedUp(last)
	d.kill()
	if got := reportOf(t, d.run("verify-export", d.url, "--config", d.kept(registry.ReaderFile), "--json")); got.Epoch < last {
		t.Errorf("the backup is of epoch %d, want %d or later", got.Epoch, last)
	}
	// The bucket loses the hand-over, which the charter has too, and for a while that as well.
	store, id := d.bucket.Store(t, "registry"), c.Key().ID()
	charters := fmt.Sprintf("%x/3/archive-1/registry", id[:8])
	path := charters + "/" + slices.MaxFunc(must(store.List(t.Context(), charters)), func(a, b bucket.Entry) int { return strings.Compare(a.Name, b.Name) }).Name
	charter := must(bucket.Get(t.Context(), store, path, 1<<20))
	for _, e := range must(store.List(t.Context(), charters)) {
		Check(t, store.Delete(t.Context(), charters+"/"+e.Name))
	}
	d.run(d.restoreArgs("third", "k2")...).want(t, 1, "nothing shows who has been revoked")
	Check(t, store.Delete(t.Context(), fmt.Sprintf("%x/handovers/0", id[:8])))
	d.run(d.restoreArgs("third", "k2")...).want(t, 1, "no longer shows how")
	Check(t, store.Put(t.Context(), path, bytes.NewReader(charter)))
	// A rehearsal refuses what a restore does.
	roots := objects.RootsPrefix(id)
	block := must(store.List(t.Context(), roots))[0].Name
	stray := fmt.Sprintf("%s/%016d-%016d%s", roots, 9*verify.LogEpochs, 9*verify.LogEpochs, block[strings.LastIndex(block, "-"):])
	Check(t, store.Put(t.Context(), stray, strings.NewReader("roots")))
	d.run(d.restoreArgs("third", "k2")...).want(t, 1, "no charter of it")
	d.run("verify-export", d.url, "--config", d.kept(registry.ReaderFile)).want(t, 1, "no charter of it")
	Check(t, store.Delete(t.Context(), stray))
	third := d.restore("third", "k2")
	if third.Log != 4 || third.Base < last {
		t.Fatalf("got %+v, want root log 4 from epoch %d or later", third, last)
	}
	// A restore that follows one which never started, as after an interruption, has no newer revocations.
	if again := d.restore("again", "k2"); again.Log != 5 || again.Base != third.Base || again.RevokedBy != third.RevokedBy {
		t.Errorf("got %+v, want root log 5 with the base and the revocations of %+v", again, third)
	}
	d.serveAll()
	want["started"] = "again"
	sleeper.get(t, "started", newestEpoch(t, Open(t, filepath.Join(d.current, registry.ReaderFile))))
	if got := contents(t, sleeper.Client); !maps.Equal(got, want) {
		t.Errorf("got %d records, want the %d of the base", len(got), len(want))
	}
	sleeper.wantLoss(t, 0)
	d.run("--config", d.kept(registry.ClientFile), "put", "revoked", "v").want(t, 4, "")
	if log := string(readFile(t, filepath.Join(d.dir, "log"))); strings.Contains(log, "missing on every sealer") {
		t.Error("the sealers lack some old roots")
	}
}

func TestAWitnessOfLostEpochsGoesOnWithTheNewLog(t *testing.T) {
	t.Parallel()
	tools, d := installWitness(t), startDrill(t, quickBeats)
	d.appoint("k1")
	d.keepOffline()
	logOf := func(config string) []string {
		return strings.Fields(d.run("--config", config, "witness", "keys", "--key", d.kept("relay-key.pem")).want(t, 0, "").Stdout)
	}
	w := startWitness(t, tools, "one.example", logOf(d.kept(registry.ReaderFile)))
	_, relay := startRelay(t, d.kept(registry.ReaderFile), w)
	config := must(client.LoadConfig(d.kept(registry.ClientFile)))
	config.Witnesses = client.Witnesses{Keys: []string{w.key}, Relays: []string{relay}}
	Check(t, config.Save(d.kept(registry.ClientFile)))

	c := d.open(nil)
	stayed := c.put(t, "a", "stays")
	receipt := c.get(t, "a", stayed).Receipt()
	d.loseLastEpochs(stayed, func() {
		c.get(t, "a", stayed+16) // An object may have been on its way.
		c.get(t, "a", c.put(t, "a", "lost"))
	})
	rehearsal := []string{"verify-export", d.url, "--config", d.kept(registry.ClientFile)}
	d.run(rehearsal...).want(t, 0, "no witness")
	d.run(append(rehearsal, "--witness", w.key)...).want(t, exitUsage, "no cosignatures")
	d.run("restore", d.url, "--from", d.kept(registry.ClientFile), "--config", Start(t).ConfigPath()).want(t, 0, "no witness")
	done := d.restore("second", "k1")
	d.serveAll()
	if got, err := c.Get(t.Context(), []byte("a"), client.MinEpoch(done.FirstEpoch)); err == nil {
		t.Errorf("read %q before the witness knew the new log", got.Value)
	}

	w.addLog(t, logOf(filepath.Join(d.current, registry.ReaderFile)))
	if got := c.get(t, "a", done.FirstEpoch); string(got.Value) != "stays" {
		t.Errorf("got %q, want the value from before the base", got.Value)
	}
	c.wantLoss(t, done.Base)
	if _, err := d.open(nil).Root(t.Context(), client.AtEpoch(stayed)); err != nil {
		t.Errorf("the root of an epoch before the base: %v", err)
	}
	Check(t, os.WriteFile(d.kept("receipt"), receipt.Bytes(), 0o600))
	d.operate("verify", d.kept("receipt"), "--witness", w.key).want(t, 0, "stays")
}
