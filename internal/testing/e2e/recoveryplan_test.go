package e2e

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/internal/sys/bucket/buckettest"
)

// This file tests what init --from does before it signs, and how it comes to sign once.

// objects returns those of the backup whose names match a pattern.
func (d *drill) objects(text string) map[string][]byte {
	store, found := d.bucket.Store(d, "registry"), map[string][]byte{}
	for folders := []string{""}; len(folders) > 0; folders = folders[1:] {
		for _, e := range must(store.List(d.Context(), folders[0])) {
			if name := path.Join(folders[0], e.Name); e.IsFolder {
				folders = append(folders, name)
			} else if regexp.MustCompile(text).MatchString(name) {
				found[name] = must(bucket.Get(d.Context(), store, name, 1<<30))
			}
		}
	}
	return found
}

func (d *drill) putObjects(all map[string][]byte) {
	store := d.bucket.Store(d, "registry")
	for name, data := range all {
		Check(d, store.Put(d.Context(), name, bytes.NewReader(data)))
	}
}

// takeObjects deletes and returns those of them whose epochs pass a test.
func (d *drill) takeObjects(text string, takes func(first, last uint64) bool) map[string][]byte {
	store, taken := d.bucket.Store(d, "registry"), map[string][]byte{}
	for name, data := range d.objects(text) {
		epochs := regexp.MustCompile(`^(\d{16})(?:-(\d{16})-)?`).FindStringSubmatch(path.Base(name))
		first := must(strconv.ParseUint(epochs[1], 10, 64))
		if last, _ := strconv.ParseUint(epochs[2], 10, 64); takes(first, max(first, last)) { // Some have only one.
			Check(d, store.Delete(d.Context(), name))
			taken[name] = data
		}
	}
	if len(taken) == 0 {
		d.Fatalf("no object with %q is to be taken", text)
	}
	return taken
}

func everyObject(_, _ uint64) bool { return true }

func (d *drill) wantNothingSigned(key string) {
	d.Helper()
	if stored := d.objects("handovers"); len(stored) > 0 || bytes.Contains(readFile(d.T, d.kept(key)), []byte("signed ")) {
		d.Fatalf("a hand-over was signed, and the bucket has %d", len(stored))
	}
}

// answer runs the program at a terminal, and types a line.
func (d *drill) answer(line string, args ...string) Output {
	cmd := bash(d.T, fmt.Sprintf(`script -qec "shardroot '%s'" /dev/null`, strings.Join(args, "' '")), "script")
	cmd.Env, cmd.Stdin = append(cmd.Env, d.bucket.Environment()...), strings.NewReader(line+"\n")
	out, _ := cmd.CombinedOutput() // The code tells.
	return Output{Stdout: string(out), Code: cmd.ProcessState.ExitCode()}
}

// on has a fault strike the reads of the objects whose names have some text.
func on(text string, fault buckettest.Fault) buckettest.Fault {
	return func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, text) {
			fault(w, r, server)
		} else {
			server.ServeHTTP(w, r)
		}
	}
}

func TestARecoveryShowsItsPlanBeforeItSigns(t *testing.T) {
	t.Parallel()
	d := foundDrill(t, quickBeats, "--window=20", "--no-merges")
	d.keepOffline()
	c := d.open(nil)
	c.get(t, "early", 40)
	d.addArchive()
	d.appoint("k1")
	early := c.put(t, "early", "")
	d.awaitBackedUp(early)
	oldCharters := d.objects("/archive-1/registry/")
	d.operate("revoke", "publisher", "gone", "--unlisted").want(t, 0, "")
	last := c.put(t, "last", "")
	d.awaitBackedUp(c.get(t, "last", last+120).Epoch)
	d.kill()
	args := d.restoreArgs("second", "k1")
	rehearsal := []string{"verify-export", d.url, "--config", d.kept(registry.ReaderFile)}

	// A copy of the bucket lacks its newest segments.
	taken := d.takeObjects("/segments/", func(first, _ uint64) bool { return first > early })
	d.run(args...).want(t, exitRefused, "well past the base").want(t, exitRefused, "with --epoch")
	d.answer("no", args...).want(t, exitRefused, "will be declared lost").want(t, exitRefused, "Type yes")
	d.putObjects(taken)

	// Epochs in which nothing changed are no loss, and an archive of release 17d23150 keeps those back.
	taken = d.takeObjects("/segments/", func(first, _ uint64) bool { return first > last+40 })
	if out := d.run(rehearsal...).want(t, 0, "ok"); strings.Contains(out.Stderr, "well past") {
		t.Errorf("without the last idle epochs, the rehearsal said %q", out.Stderr)
	}
	d.putObjects(taken)

	taken = d.takeObjects("/archive-1/registry/", everyObject)
	d.putObjects(oldCharters)
	d.run(args...).want(t, exitRefused, "revoked in between gets their rights back")
	d.run(rehearsal...).want(t, 1, "revoked in between gets their rights back")
	d.putObjects(taken)

	// The archive has no segment of the first epochs.
	taken = d.takeObjects("/roots/", everyObject)
	for name := range taken {
		d.putObjects(map[string][]byte{name: []byte("damaged")})
	}
	d.run(args...).want(t, exitRefused, "lacks the roots of epochs 0 to")
	d.run(rehearsal...).want(t, 1, "lacks the roots of epochs 0 to")
	d.putObjects(taken)

	d.run(rehearsal...).want(t, 0, "ok")
	d.wantNothingSigned("k1")
	d.answer("yes", args...).want(t, 0, `"revocations":1`)
	d.current = filepath.Join(d.dir, "second")
	d.serveAll()
	if !c.get(t, "last", c.put(t, "after", "")).Present {
		t.Error("the last write is lost")
	}
}

func TestALostObjectOfOneRangeTakesNoRecoveryBack(t *testing.T) {
	t.Parallel()
	d := foundDrill(t, quickBeats)
	for _, bound := range []string{"--end", "--start"} {
		d.joinArchive("archive"+bound, bound, "n", fmt.Sprint("--port=", devcluster.FreePorts(2)))
	}
	d.appoint("k1")
	d.keepOffline()
	c := d.open(nil)
	d.awaitBackedUp(c.put(t, "a", "early"))
	lost := c.get(t, "a", newestEpoch(t, c.Client)+5).Epoch
	d.awaitBackedUp(c.get(t, "a", c.put(t, "a", "late")+5).Epoch)
	d.kill()
	d.takeObjects("/archive-1/.*/segments/", func(first, last uint64) bool { return first <= lost && lost <= last })
	d.run("verify-export", d.url, "--config", d.kept(registry.ReaderFile)).want(t, 5, "left to try is --epoch")
	out := d.run(d.restoreArgs("second", "k1")...).want(t, 5, "left to try is --epoch")
	d.wantNothingSigned("k1")
	advice := strings.Fields(out.Stderr[strings.LastIndex(out.Stderr, "--epoch"):])
	d.run(append(d.restoreArgs("second", "k1"), advice...)...).want(t, 0, `"base_epoch":`+advice[1])
}

func TestAFailedReadHidesNoLiveCluster(t *testing.T) {
	t.Parallel()
	d := startDrill(t, quickBeats)
	d.appoint("k1")
	d.keepOffline()
	d.awaitBackedUp(d.open(nil).get(t, "started", 120).Epoch)
	away := must(client.LoadConfig(d.kept(registry.ReaderFile)))
	away.Seeds = []string{fmt.Sprint("http://127.0.0.1:", devcluster.FreePorts(1))}
	Check(t, away.Save(d.kept(registry.ReaderFile)))
	// The opening key is read between the two looks.
	var looked atomic.Bool
	d.bucket.Inject(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/key/0") {
			looked.Store(true)
		}
		if looked.Load() {
			on("/archive-1/registry/", buckettest.Deny)(w, r, server)
		} else {
			server.ServeHTTP(w, r)
		}
	})
	if out := d.run(d.restoreArgs("second", "k1")...); out.Code == 0 || !looked.Load() {
		t.Errorf("beside a live cluster got %+v", out)
	}
	d.bucket.Inject(nil)
	d.wantNothingSigned("k1")
}

func TestARecoveryGoesOnWhereItStopped(t *testing.T) {
	t.Parallel()
	d := foundDrill(t, quickBeats, "--no-merges")
	var writes []client.Write
	for n := range 48 { // Three shards have several parts each.
		writes = append(writes, client.Write{Key: []byte{[]byte{1, 'c', 0xfe}[n%3], byte(n)}, Value: bytes.Repeat([]byte{byte(n)}, 1<<20)})
	}
	sealAll(t, Open(t, filepath.Join(d.current, registry.ClientFile)), writes)
	d.addArchive()
	d.appoint("k1")
	d.keepOffline()
	c := d.open(nil)
	d.awaitBackedUp(c.put(t, "last", ""))
	d.kill()

	// In each run the credential expires before all parts have been read, or all of the opening key.
	allowed := map[string]int{"/parts/": len(d.objects("/parts/")) * 4 / 5, "/key/0": len(d.objects("/key/0")) * 4 / 5}
	for run, out := 1, (Output{Code: 1}); out.Code != 0; run++ {
		var mu sync.Mutex
		left, expired := maps.Clone(allowed), false
		d.bucket.Inject(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
			mu.Lock()
			for text := range left {
				if strings.Contains(r.URL.Path, text) {
					left[text]--
				}
				expired = expired || left[text] < 0
			}
			refused := expired
			if mu.Unlock(); refused {
				buckettest.Refuse(w, http.StatusBadRequest, "ExpiredToken", "The token has expired.")
			} else {
				server.ServeHTTP(w, r)
			}
		})
		if out = d.run(d.restoreArgs("second", "k1")...); out.Code == 0 && run < 3 || out.Code != 0 && run == 5 {
			t.Fatalf("run %d, with the reads %v, gave %+v", run, allowed, out)
		}
	}
	d.bucket.Inject(nil)
	d.current = filepath.Join(d.dir, "second")
	d.serveAll()
	after := c.put(t, "after", "")
	for _, w := range writes {
		if !bytes.Equal(c.get(t, string(w.Key), after).Value, w.Value) {
			t.Errorf("the record %x is not as it was", w.Key)
		}
	}
}

// meeting holds back the first so many puts until all have come, and then lets a fault strike.
func meeting(puts int, fault buckettest.Fault) buckettest.Fault {
	var came atomic.Int64
	all := make(chan struct{})
	return func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.Method == http.MethodPut {
			if came.Add(1) == int64(puts) {
				close(all)
			}
			select {
			case <-all:
			case <-r.Context().Done():
			}
		}
		fault(w, r, server)
	}
}

func TestOneOfTwoRecoveriesSucceedsWithoutConditionalPuts(t *testing.T) {
	t.Parallel()
	d := startDrill(t, quickBeats, "--no-merges")
	d.appoint("k1")
	d.keepOffline()
	d.awaitBackedUp(d.open(nil).put(t, "a", ""))
	d.kill()
	Check(t, os.WriteFile(d.kept("copy"), readFile(t, d.kept("k1")), 0o600))
	d.bucket.Inject(meeting(2, buckettest.RefuseConditions))
	keys, outs := []string{"k1", "copy"}, make([]Output, 2)
	var running sync.WaitGroup
	for i, key := range keys {
		running.Go(func() { outs[i] = d.run(d.restoreArgs("with "+key, key)...) })
	}
	running.Wait()
	winner := slices.IndexFunc(outs, func(out Output) bool { return out.Code == 0 })
	if winner < 0 {
		t.Fatalf("both have failed: %+v", outs)
	}
	outs[1-winner].want(t, 1, "another restore has handed the registry over")
	d.current = filepath.Join(d.dir, "with "+keys[winner])
	d.serveAll()
}

func TestTwoExportsToOnePrefixShareOneEpoch(t *testing.T) {
	t.Parallel()
	server, c := buckettest.Start(t, devcluster.FreePorts), Start(t)
	run := func(command string) Output {
		return runWith(t, server.Environment(), command, server.Place("night").URL, "--json", "--config", c.ConfigPath())
	}
	// Each has found no manifest, and has chosen its epoch, by its first put.
	begun, met := make(chan struct{}), meeting(2, buckettest.RefuseConditions)
	begin := sync.OnceFunc(func() { close(begun) })
	server.Inject(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.Method == http.MethodPut {
			begin()
		}
		met(w, r, server)
	})
	first := make(chan Output, 1)
	go func() { first <- run("export") }()
	<-begun
	_, err := c.Client.Root(t.Context(), client.MinEpoch(sealOne(t, c, client.Write{Key: []byte("between")})+1))
	Check(t, err)
	outs := slices.DeleteFunc([]Output{run("export"), <-first}, func(out Output) bool { return out.Code != 0 })
	whole := reportOf(t, run("verify-export"))
	if len(outs) == 0 || slices.ContainsFunc(outs, func(out Output) bool { return reportOf(t, out).Root != whole.Root }) {
		t.Errorf("the export is %+v, and the jobs that succeeded said %+v", whole, outs)
	}
}

func TestAConfigFromBeforeAHistoryRestoresItFromTheBucket(t *testing.T) {
	t.Parallel()
	d := startDrill(t, quickBeats)
	d.keepOffline()
	d.awaitBackedUp(1)
	d.operate("keep-history", "kept/").want(t, 0, "")
	for _, value := range []string{"first", "second"} {
		d.operate("put", "kept/a", value).want(t, 0, "")
	}
	d.awaitCharter()
	d.awaitBackedUp(d.open(nil).put(t, "last", ""))
	d.kill()
	restored := Start(t)
	d.run("restore", d.url, "--from", d.kept(registry.ReaderFile), "--config", restored.ConfigPath()).want(t, 0, "")
	restored.Run(t, "", "put", "kept/a", "third").want(t, 0, "")
	restored.Run(t, "", "history", "kept/a").want(t, 0, "first").want(t, 0, "third")
}

func TestARegistryFromTheSameCeremonyIsRefusedTheBackup(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	key := filepath.Join(dir, "key")
	combine := []string{"ceremony", "combine", "--out", key}
	for _, party := range []string{"a", "b"} {
		combine = append(combine, filepath.Join(dir, party))
		runWith(t, nil, "ceremony", "contribute", "--registry=twice", "--shards=6", "--shard-numbers=12", "--slots=64", "--party", party, "--out", combine[len(combine)-1]).want(t, 0, "")
	}
	runWith(t, nil, combine...).want(t, 0, "")
	d := startDrill(t, quickBeats, "--key", key)
	d.keepOffline()
	d.awaitBackedUp(d.open(nil).put(t, "a", ""))
	d.run("set-bucket", filepath.Join(d.current, "machines", "archive"), d.url).want(t, 0, "")
	d.kill()

	d.current = filepath.Join(d.dir, "twin")
	d.run("init", "--dir", d.current, "--machines", d.kept("machines.csv"), "--shards=6", "--key", key, quickBeats).want(t, 0, "")
	d.serveAll()
	invitation := d.operate("invite", "127.0.0.1", "--archive", "--bucket", d.url, fmt.Sprint("--port=", d.archivePort)).want(t, 0, "").Stdout
	folder := filepath.Join(d.current, "machines", "archive")
	d.run("join", "--no-serve", folder, strings.TrimSpace(invitation)).want(t, 1, "the backup of another registry")
	d.run("set-bucket", folder, d.url).want(t, 1, "the backup of another registry")
	if saved := must(filepath.Glob(filepath.Join(folder, "*", registry.BucketFile))); len(saved) > 0 {
		t.Errorf("%q names the bucket all the same", saved)
	}
	d.run("set-bucket", folder, d.bucket.Place("twin").URL).want(t, 0, "")
}
