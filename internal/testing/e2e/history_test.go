package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/internal/format/kept"
	"github.com/shardroot/shardroot/verify"
)

// told sums up what history printed, as "epoch=value", with a "-" for a delete.
func told(lines []object) string {
	var parts []string
	for _, line := range lines {
		if line["deleted"] == true {
			parts = append(parts, line.text("epoch")+"=-")
		} else if line["value"] != nil {
			parts = append(parts, line.text("epoch")+"="+line.text("value"))
		}
	}
	return strings.Join(parts, " ")
}

func wantTold(t *testing.T, lines []object, format string, args ...any) {
	t.Helper()
	if got, want := told(lines), fmt.Sprintf(format, args...); got != want {
		t.Errorf("got the versions %q, want %q", got, want)
	}
}

func TestHistory(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Spec.WindowEpochs = 20 })
	sh := shell{config: c.ConfigPath()}
	unaware := sh.changeConfig(t, func(*client.Config) {})

	// Before the prefix is kept, anyone can write what looks like a version.
	planted, forged := fmt.Sprintf("%x", kept.Stamp{Epoch: 1}.Of([]byte("keys/alice"))), filepath.Join(t.TempDir(), "forged")
	sh.last(t, 0, "--hex", "put", planted, "00")
	sh.last(t, 0, "--hex", "range", fmt.Sprintf("%x00", "keys/alice"), fmt.Sprintf("%x01", "keys/alice"), "--save", forged)
	sh.text(t, exitRefused, "keep-history", "keys/")
	sh.last(t, 0, "--hex", "delete", planted)
	sh.text(t, 2, "history", "keys/alice")
	from := sh.last(t, 0, "keep-history", "keys/")["from_epoch"]
	sh.last(t, 0, "verify", forged).want(t, "records", 1, "versions", nil)

	t.Run("an owner who was away", func(t *testing.T) { testSwapIsSeen(t, c, sh) })
	t.Run("no publisher touches a version", func(t *testing.T) { testVersionsAreOutOfReach(t, sh, unaware) })
	t.Run("listings", func(t *testing.T) { testListingsHideVersions(t, c, sh, unaware) })
	t.Run("restore", func(t *testing.T) { testRestoreKeepsVersions(t, sh, unaware) })
	sh.last(t, 0, "keep-history", "keys/").want(t, "from_epoch", from)
	sh.text(t, exitRefused, "keep-history", "keys/nobody/")
	sh.text(t, 2, "keep-history", "")
	sh.last(t, 0, "audit", "--full").want(t, "ok", true)
}

func TestKeptWritesWithoutAQuorumAreRefusedAsSoonAsPlainOnes(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes = 3 }) // A spare node would get a copy at once.
	shell{config: c.ConfigPath()}.last(t, 0, "keep-history", "keys/")
	publisher := Open(t, c.ConfigPath())
	write := func(prefix string) (results []client.Result) {
		writes := make([]client.Write, 5000)
		for i := range writes {
			writes[i] = client.Write{Key: fmt.Appendf(nil, "%s%d", prefix, i), Value: []byte("v")}
		}
		results, err := publisher.Write(t.Context(), writes...)
		if err != nil {
			t.Error(err)
		}
		return results
	}
	if got := write("keys/before/"); got[len(got)-1].Outcome != client.Sealed {
		t.Fatalf("got %+v", got[len(got)-1])
	}
	_, holders := c.Holders(t, []byte("keys/"))
	holders[1].Kill()
	holders[2].Kill()

	// A refusal is proven one batch's life after the last deadline. That counts beats, so a slow machine does not matter.
	var both sync.WaitGroup
	var deadlines [2]uint64
	for i, prefix := range []string{"keys/after/", "keysake/"} {
		both.Go(func() {
			for _, r := range write(prefix) {
				if deadlines[i] = max(deadlines[i], r.ID.Deadline); r.Outcome != client.Refused {
					t.Errorf("a write under %s got %+v", prefix, r)
					return
				}
			}
		})
	}
	if both.Wait(); deadlines[0] > deadlines[1]+holders[0].Folder.Settings.JudgedLag()/2 {
		t.Errorf("kept writes were signed until beat %d, and plain ones until %d", deadlines[0], deadlines[1])
	}
}

func testSwapIsSeen(t *testing.T, c *Cluster, sh shell) {
	owner := shell{config: filepath.Join(c.RegistryDir(), registry.ReaderFile)}
	receipt := filepath.Join(t.TempDir(), "receipt")
	first := sh.last(t, 0, "put", "keys/alice", "good").text("epoch")
	sh.last(t, 0, "put", "keys/alice", "good")
	sh.last(t, exitRefused, "put", "keys/alice", "late", "--if-absent")
	watcher, err := Open(t, owner.config).Watch(t.Context(), client.WatchOptions{Prefix: []byte("keys/")})
	Check(t, err)
	state := filepath.Join(t.TempDir(), "state")
	watch := func(flags ...string) []string {
		return append([]string{"watch", "--prefix", "keys/", "--until", fmt.Sprint(newestEpoch(t, c.Client) + 1)}, flags...)
	}
	owner.lines(t, 0, watch("--state", state, "--check-history")...)[0].want(t, "records", 1)
	owner.text(t, 2, "watch", "--prefix", "Far", "--check-history")

	swapped := sh.withTxn(`{"put":"keys/alice","value":"evil"}`+"\n"+`{"put":"Far","value":"v"}`).last(t, 0, "txn", "-").text("epoch")
	deleted := sh.last(t, 0, "delete", "keys/alice").text("epoch")
	back := sh.with(`{"key":"keys/alice","value":"good"}`).last(t, 0, "import", "-").text("epoch")
	awaitForgotten(t, c, newestEpoch(t, c.Client))
	owner.text(t, exitRefused, "get", "keys/alice", "--epoch", swapped)

	wantTold(t, owner.lines(t, 0, "history", "keys/alice"), "%s=good %s=- %s=evil %s=good", back, deleted, swapped, first)
	wantTold(t, owner.lines(t, 0, "history", "keys/alice", "--since", swapped, "--save", receipt), "%s=good %s=- %s=evil", back, deleted, swapped)
	checked := owner.lines(t, 0, "verify", receipt)
	wantTold(t, checked, "%s=good %s=- %s=evil", back, deleted, swapped)
	checked[len(checked)-1].want(t, "key", "keys/alice", "since", swapped, "complete", true)
	wantTold(t, owner.lines(t, 0, "history", "keys/alic"), "")

	owner.last(t, 0, "get", "keys/alice", "--as-of", swapped, "--save", receipt).want(t, "value", "evil")
	owner.last(t, 0, "verify", receipt).want(t, "value", "evil", "as_of", swapped, "version_epoch", swapped)
	owner.last(t, 3, "get", "keys/alice", "--as-of", deleted).want(t, "present", false)
	owner.last(t, 0, "get", "keys/alice", "--as-of", fmt.Sprint(watcher.State().Signed.Epoch)).want(t, "version_epoch", first)
	owner.text(t, exitRefused, "get", "keys/alice", "--as-of", "99999999")
	owner.text(t, exitRefused, "history", "keys/alice", "--since", "99999999")
	owner.text(t, 2, "get", "Far", "--as-of", swapped)

	audited := owner.text(t, 0, watch("--state", state, "--check-history", "--json")...).Stdout
	events := slices.DeleteFunc(objectsIn(t, audited), func(o object) bool { return o["event"] == "epoch" && o["versions"] == nil })
	object(events[3]["version"].(map[string]any)).want(t, "key", "keys/alice", "epoch", swapped, "value", "evil")
	events[4].want(t, "event", "epoch", "changes", 0, "versions", 3)
	sh.with(audited).last(t, 0, "import", "-").want(t, "sealed", 0)
	before := fmt.Sprint(newestEpoch(t, c.Client))
	sh.last(t, 0, "put", "keys/bob", "new")
	if plain := owner.text(t, 0, watch("--since", before, "--initial")...).Stdout; strings.Count(plain, "\tkeys/") != 2 || strings.Contains(plain, `\x00`) {
		t.Errorf("a watch that checks no history printed\n%s", plain)
	}

	ofBob := func(v client.KeyVersion) bool { return string(v.Key) != "keys/alice" }
	watcher = Open(t, owner.config).ResumeWatch(watcher.State(), false)
	Check(t, watcher.CheckHistory())
	update := new(client.Update)
	for left := watcher.State().Signed.Root; watcher.State().Signed.Root == left; {
		update, err = watcher.Next(t.Context())
		Check(t, err)
	}
	if versions := slices.DeleteFunc(update.Versions, ofBob); len(versions) != 3 || string(versions[2].Value) != "evil" {
		t.Errorf("the watcher got the versions %v", versions)
	}
	// That step passed over only the epochs that are gone, which may end before the last write.
	changes := slices.Clone(update.Changes)
	for last := newestEpoch(t, c.Client); update.Signed.Epoch < last; {
		update, err = watcher.Next(t.Context())
		Check(t, err)
		changes = append(changes, update.Changes...)
	}
	if len(changes) != 1 || string(changes[0].Key) != "keys/bob" {
		t.Errorf("the watcher got the changes %v", changes)
	}
}

func testVersionsAreOutOfReach(t *testing.T, sh, unaware shell) {
	list := func() (records []verify.Record) {
		for segment, err := range Open(t, sh.config).Range(t.Context(), verify.Prefix([]byte("keys/")), client.WithVersions()) {
			Check(t, err)
			records = append(records, segment.Records...)
		}
		return records
	}
	before := list()
	genuine, invented := fmt.Sprintf("%x", before[1].Key), fmt.Sprintf("%x", kept.Stamp{Epoch: 2}.Of([]byte("keys/alice")))
	// What the config does not know to be wrong is refused only once that is proven, so all are tried at once.
	var tries sync.WaitGroup
	try := func(name string, command func(*testing.T)) { tries.Go(func() { t.Run(name, command) }) }
	for _, publisher := range []shell{sh, unaware} {
		for _, key := range []string{genuine, invented, fmt.Sprintf("%x", "keys/"+strings.Repeat("x", 1009))} {
			try("put", func(t *testing.T) {
				publisher.last(t, exitRefused, "--hex", "put", key, "00").want(t, "reason", "bad_input")
			})
			try("delete", func(t *testing.T) {
				publisher.last(t, exitRefused, "--hex", "delete", key).want(t, "reason", "bad_input")
			})
			try("import", func(t *testing.T) {
				publisher.with(`{"key_hex":"`+key+`","value":"v"}`).last(t, exitRefused, "import", "-").want(t, "refused", 1)
			})
			for _, line := range []string{`{"put_hex":"` + key + `","value":"v"}`, `{"delete_hex":"` + key + `"}`} {
				try("txn", func(t *testing.T) {
					publisher.withTxn(line+"\n"+`{"put":"Half","value":"v"}`).last(t, exitRefused, "txn", "-").want(t, "reason", "bad_input")
				})
			}
		}
	}
	tries.Wait()
	sh.last(t, 3, "get", "Half")
	if after := list(); fmt.Sprint(after) != fmt.Sprint(before) {
		t.Errorf("the records were %v, and are %v", before, after)
	}
}

func testListingsHideVersions(t *testing.T, c *Cluster, sh, unaware shell) {
	publisher, want := Open(t, c.ConfigPath()), []string(nil)
	for round := range 3 {
		var writes []client.Write
		for i := range 200 {
			w := client.Write{Key: fmt.Appendf(nil, "keys/many/%03d", i), Value: fmt.Append(nil, round)}
			if i == 150 { // Its versions fill more than a segment.
				w.Value = slices.Repeat(w.Value, 400<<10)
			}
			if round == 2 && i%50 != 0 {
				w.Value, w.Delete = nil, true
			} else if round == 2 {
				want = append(want, string(w.Key))
			}
			writes = append(writes, w)
		}
		results, err := publisher.Write(t.Context(), writes...)
		Check(t, err)
		if i := slices.IndexFunc(results, func(r client.Result) bool { return r.Outcome != client.Sealed }); i >= 0 {
			t.Fatalf("got %+v", results[i])
		}
	}
	for _, descending := range []bool{false, true} {
		for limit := range len(want) + 2 {
			q, receipt, got := verify.Prefix([]byte("keys/many/")), new(verify.Receipt), []string(nil)
			q.Limit, q.Descending = limit, descending
			for segment, err := range publisher.Range(t.Context(), q) {
				Check(t, err)
				segment.AddTo(receipt)
				for _, r := range segment.Records {
					got = append(got, string(r.Key))
				}
			}
			receipt, err := verify.ParseReceipt(receipt.Bytes())
			Check(t, err)
			claim, err := publisher.Verifier().CheckReceipt(receipt)
			Check(t, err)
			if n := min(len(want), limit); !slices.Equal(got, want[:n]) && (limit > 0 || !slices.Equal(got, want)) || len(claim.Range.Records) != len(got) || len(got) == 0 {
				t.Errorf("%+v: got %q, and %d records from the receipt", q, got, len(claim.Range.Records))
			}
			if _, err := c.Client.Verifier().CheckReceipt(receipt); !errors.Is(err, verify.ErrInvalid) {
				t.Errorf("a verifier that knows of no kept prefix got %v", err)
			}
		}
		slices.Reverse(want)
	}
	sh.last(t, 0, "range", "--prefix", "keys/many/", "--keys-only").want(t, "records", 4)
	wantRecordsWithVersions := func(want int) {
		t.Helper()
		got := 0
		for segment, err := range c.Client.Range(t.Context(), verify.Prefix([]byte("keys/many/")), client.WithVersions(), client.MinEpoch(putText(t, c, "other", "1"))) {
			Check(t, err)
			got += len(segment.Records)
		}
		if got != want {
			t.Errorf("got %d records and versions, want %d", got, want)
		}
		unaware.text(t, 4, "range", "--prefix", "keys/many/", "--keys-only").want(t, 4, "from before keep-history")
	}
	wantRecordsWithVersions(604)
	sh.last(t, 0, "delete", "--prefix", "keys/many/").want(t, "deleted", 4)
	wantRecordsWithVersions(604)
}

func testRestoreKeepsVersions(t *testing.T, sh, unaware shell) {
	dir, before := t.TempDir(), told(sh.lines(t, 0, "history", "keys/alice"))
	sh.last(t, 0, "export", dir)
	restored := shell{config: Start(t).ConfigPath()}
	restored.text(t, 1, "restore", dir, "--from", unaware.config)
	// An export that was made with such a config does not know of the prefix either.
	unlisted := t.TempDir()
	unaware.text(t, 0, "export", unlisted)
	restored.text(t, 1, "restore", unlisted, "--from", unaware.config).want(t, 1, "looks like a version")
	shell{config: Start(t).ConfigPath()}.text(t, 0, "restore", unlisted, "--from", unaware.config, "--no-other-history")
	epoch := restored.last(t, 0, "restore", dir, "--from", sh.config).text("epoch")
	restored.last(t, 0, "restore", dir, "--from", sh.config).want(t, "written", 0)
	next := restored.last(t, 0, "put", "keys/alice", "new").text("epoch")
	after := restored.lines(t, 0, "history", "keys/alice")
	wantTold(t, after, "%s=new %s", next, before)
	after[1].want(t, "era", 0)
	wantTold(t, restored.lines(t, 0, "history", "keys/alice", "--since", "1"), "%s=new", next)
	restored.last(t, 0, "get", "keys/alice", "--as-of", epoch).want(t, "value", "good", "era", 0)
	watcher, err := Open(t, restored.config).Watch(t.Context(), client.WatchOptions{})
	Check(t, err)
	Check(t, watcher.CheckHistory())
}

func TestAPrefixThatIsWrittenWhileItClosesIsOpenedAgain(t *testing.T) {
	t.Parallel()
	c := Start(t)
	sh, errWritten := shell{config: c.ConfigPath()}, errors.New("it is not empty")
	_, err := c.Operator(t).KeepHistory(t.Context(), c.Client, kept.Prefixes{{Prefix: "keys/"}}, func(kept.Prefixes, uint64) error {
		if out := sh.text(t, 0, "status"); !strings.Contains(out.Stdout, "closed   keys/") {
			t.Errorf("the status is %s", out.Stdout)
		}
		return errWritten
	})
	if !errors.Is(err, errWritten) {
		t.Fatal(err)
	}
	sh.last(t, 0, "--hex", "put", fmt.Sprintf("%x00", "keys/"), "00")
}

func TestKeepHistorySaysWhatIsKeptThoughItFailed(t *testing.T) {
	t.Parallel()
	c := Start(t)
	// Only the wait for the first kept epoch needs the client after this.
	_, err := c.Operator(t).KeepHistory(t.Context(), c.Client, kept.Prefixes{{Prefix: "keys/"}}, func(kept.Prefixes, uint64) error {
		c.Client.Close()
		return nil
	})
	if err == nil || !strings.Contains(err.Error(), `every version under "keys/" is now kept for ever`) {
		t.Errorf("got %v, want an error that says what has taken effect", err)
	}
}
