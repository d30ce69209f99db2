package e2e

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/shardroot/shardroot/client"
)

// An object is one line of a command's --json output.
type object map[string]any

func (o object) text(name string) string { return fmt.Sprint(o[name]) }

// want checks members, given as names and values in turn. A nil value is one
// that is null or missing.
func (o object) want(t *testing.T, members ...any) {
	t.Helper()
	for pair := range slices.Chunk(members, 2) {
		if name := pair[0].(string); o.text(name) != fmt.Sprint(pair[1]) {
			t.Errorf("%s is %.200v, want %.200v", name, o[name], pair[1])
		}
	}
}

// A shell runs client commands with one config.
type shell struct {
	config, stdin string
}

func (s shell) text(t *testing.T, code int, args ...string) Output {
	t.Helper()
	out := Run(t, s.stdin, append([]string{"--config", s.config}, args...)...)
	if out.Code != code {
		t.Fatalf("%.200q: got exit code %d, want %d\n%.2000s%.2000s", args, out.Code, code, out.Stdout, out.Stderr)
	}
	return out
}

func (s shell) lines(t *testing.T, code int, args ...string) []object {
	t.Helper()
	return objectsIn(t, s.text(t, code, append(args, "--json")...).Stdout)
}

func objectsIn(t *testing.T, output string) (objects []object) {
	t.Helper()
	for line := range strings.Lines(output) {
		var o object
		decoder := json.NewDecoder(strings.NewReader(line))
		decoder.UseNumber()
		Check(t, decoder.Decode(&o))
		objects = append(objects, o)
	}
	return objects
}

// last returns the last object that a command prints.
func (s shell) last(t *testing.T, code int, args ...string) object {
	t.Helper()
	objects := s.lines(t, code, args...)
	if len(objects) == 0 {
		t.Fatalf("%.200q printed nothing", args)
	}
	return objects[len(objects)-1]
}

func (s shell) with(stdin string) shell { return shell{s.config, stdin} }

// withTxn returns a shell that pipes some lines of a transaction, and then its end.
func (s shell) withTxn(lines string) shell { return s.with(lines + "\n" + txnEnd) }

const txnEnd = `{"end":true}`

// changeConfig returns a shell with a changed copy of the config.
func (s shell) changeConfig(t *testing.T, change func(*client.Config)) shell {
	t.Helper()
	config, err := client.LoadConfig(s.config)
	Check(t, err)
	change(&config)
	s.config = filepath.Join(t.TempDir(), "client.json")
	Check(t, config.Save(s.config))
	return s
}

func TestRecordCommands(t *testing.T) {
	t.Parallel()
	c := Start(t)
	for name, test := range map[string]func(*testing.T, shell){
		"put, get and delete": testPutGetDelete,
		"conditions":          testConditions,
		"any bytes":           testAnyBytes,
		"range":               testRange,
		"import":              testImport,
		"import of hashes":    testImportOfAWatchWithoutValues,
		"usage":               testRecordUsage,
	} {
		t.Run(name, func(t *testing.T) { test(t, shell{config: c.ConfigPath()}) })
	}
	sh := shell{config: c.ConfigPath()}
	sh.last(t, 0, "audit").want(t, "ok", true, "shards", c.Spec.Shards)
	sh.last(t, 0, "audit", "--full", "--keys-only").want(t, "ok", true)
	sh.last(t, 0, "audit", "--full", "--epoch=0").want(t, "ok", true, "records", 0)
	sh.last(t, 0, "status").want(t, "shards", c.Spec.Shards, "shards_without_quorum", 0)

	_, holders := c.Holders(t, []byte("absent"))
	for _, p := range c.Nodes {
		sh.text(t, map[bool]int{true: 3, false: 4}[slices.Contains(holders, p)], "get", "absent", "--node", p.URL)
	}
}

func testPutGetDelete(t *testing.T, sh shell) {
	receipt := filepath.Join(t.TempDir(), "receipt")
	put := sh.last(t, 0, "put", "k", "one", "--save", receipt)
	epoch, root := put.text("epoch"), put.text("root")
	put.want(t, "outcome", "sealed", "reason", "")
	sh.last(t, 0, "root", "--epoch", epoch).want(t, "epoch", epoch, "root", root)
	sh.last(t, 0, "verify", receipt).want(t, "key", "k", "value", "one", "present", true, "epoch", epoch)
	sh.last(t, 0, "verify", receipt, "--root", root).want(t, "value", "one", "epoch", nil)
	sh.last(t, 0, "put", "k", "one", "--retry-of", put.text("id")).want(t, "outcome", "sealed", "epoch", epoch)

	sh.last(t, 0, "put", "k", "")
	sh.last(t, 0, "get", "k").want(t, "present", true, "value", "")
	deleted := sh.last(t, 0, "delete", "k", "--save", receipt)
	sh.last(t, 3, "get", "k").want(t, "key", "k", "present", false, "value", nil)
	sh.last(t, 3, "verify", receipt).want(t, "present", false, "root", deleted["root"])
	sh.text(t, 5, "verify", receipt, "--root", root)

	sh.last(t, 0, "get", "k", "--epoch", epoch, "--root", root, "--save", receipt).want(t, "value", "one", "epoch", epoch)
	sh.last(t, 0, "verify", receipt).want(t, "value", "one", "epoch", epoch)
	sh.text(t, 5, "get", "k", "--epoch", epoch, "--root", deleted.text("root"))
	sh.text(t, 4, "get", "k", "--epoch", "1000000")

	reader := sh.changeConfig(t, func(c *client.Config) { c.Certificate, c.Key = "", "" })
	reader.last(t, 4, "put", "k", "two").want(t, "outcome", "refused", "reason", "forbidden")
	reader.last(t, 3, "get", "k")
}

func testConditions(t *testing.T, sh shell) {
	hash := func(value string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(value))) }
	sh.last(t, 0, "put", "c", "one", "--if-absent")
	sh.last(t, 4, "put", "c", "two", "--if-absent").want(t, "outcome", "refused", "reason", "condition_failed")
	sh.last(t, 4, "delete", "c", "--if-value-hash", hash("two"))
	sh.last(t, 0, "put", "c", "three", "--if-value-hash", hash("one"))
	sh.last(t, 0, "get", "c").want(t, "value", "three", "value_hash", hash("three"))
}

func testAnyBytes(t *testing.T, sh shell) {
	largest := strings.Repeat("\xff\x00", client.MaxValueBytes/2)
	key := strings.Repeat("ff", client.MaxKeyBytes)
	sh.with(largest).last(t, 0, "put", "--hex", key, "--value-file", "-")
	sh.last(t, 0, "get", "--hex", key).want(t, "key", nil, "key_hex", key, "value_hex", fmt.Sprintf("%x", largest))
	if got := sh.text(t, 0, "get", "--hex", key, "--raw").Stdout; got != largest {
		t.Errorf("--raw wrote %d bytes that are not the value", len(got))
	}
	sh.last(t, 0, "range", "--hex", "--prefix", "ffff", "--keys-only").want(t, "records", 1, "complete", true)
	sh.with(largest+"x").text(t, 4, "put", "big", "--value-file", "-")
	sh.last(t, 4, "put", "--hex", key+"ff", "v").want(t, "reason", "bad_input")

	const hostile = "esc\x1b]0;title\a\u009b2J\r"
	sh.last(t, 0, "put", hostile, hostile)
	sh.last(t, 0, "get", hostile).want(t, "key", hostile, "value", hostile)
	for _, args := range [][]string{{"get", hostile}, {"get", hostile, "--json"}, {"range", "--prefix", hostile}, {"range", "--prefix", hostile, "--json"}} {
		if out := sh.text(t, 0, args...).Stdout; strings.ContainsFunc(out, func(r rune) bool { return unicode.IsControl(r) && r != '\n' && r != '\t' }) {
			t.Errorf("%q printed a control character: %q", args, out)
		}
	}
}

// testRange has keys on several shards, between those of the other tests.
func testRange(t *testing.T, sh shell) {
	rows, keys := "key,value\n", []string(nil)
	for first := '!'; first <= 'Z'; first++ {
		for i := range 20 {
			if first != '"' && first != ',' {
				keys = append(keys, fmt.Sprintf("%c%02d", first, i))
				rows += keys[len(keys)-1] + ",v\n"
			}
		}
	}
	epoch := sh.with(rows).last(t, 0, "import", "-").text("epoch")
	sh.last(t, 0, "put", "A00x", "later")
	var got []string
	for start := ""; start != "<nil>"; {
		receipt := filepath.Join(t.TempDir(), "receipt")
		lines := sh.lines(t, 0, "range", start, "[", "--limit=450", "--epoch", epoch, "--save", receipt)
		if saved := sh.lines(t, 0, "verify", receipt); fmt.Sprint(saved) != fmt.Sprint(lines) {
			t.Errorf("verify printed %v, and range %v", saved[len(saved)-1], lines[len(lines)-1])
		}
		end := lines[len(lines)-1]
		for _, record := range lines[:len(lines)-1] {
			got = append(got, record.text("key"))
		}
		start = end.text("next")
		end.want(t, "complete", start == "<nil>")
	}
	if !slices.Equal(got, keys) {
		t.Errorf("got %d keys, want the %d imported", len(got), len(keys))
	}
	sh.last(t, 0, "range", "--prefix=A").want(t, "records", 21, "complete", true)
	next := sh.last(t, 0, "range", "--prefix=A", "--limit=5")["next"].(string)
	sh.last(t, 0, "range", next, "", "--prefix=A").want(t, "records", 16, "complete", true)
	sh.last(t, 0, "range", "--prefix=none").want(t, "records", 0, "complete", true)
}

func testImport(t *testing.T, sh shell) {
	var lines strings.Builder
	for i := range 3000 {
		fmt.Fprintf(&lines, `{"key":"i/%d","value":"%d"}`+"\n", i%10, i)
	}
	sh.with(lines.String()).last(t, 0, "import", "-")
	for i, record := range sh.lines(t, 0, "range", "--prefix=i/")[:10] {
		record.want(t, "value", 2990+i)
	}
	report := sh.with("\ufeffKEY\tValue\r\nj/1\tone\r\n\r\nno tab\r\nj/2\ttwo\r\n").lines(t, 1, "import", "-")
	report[0].want(t, "line", 4)
	report[1].want(t, "sealed", 2, "bad_lines", 1)
	sh.last(t, 0, "get", "j/2", "--epoch", report[1].text("epoch")).want(t, "value", "two")

	joined := sh.with("name,version\nk/1,one\nname,version\nk/2,two\n").last(t, 0, "import", "-", "--key-column=name", "--value-column=version")
	joined.want(t, "sealed", 2, "repeated_headers", 1)
	sh.last(t, 3, "get", "name", "--epoch", joined.text("epoch"))
	printed := sh.text(t, 0, "range", "--prefix=k/", "--json", "--epoch", joined.text("epoch")).Stdout
	sh.with(printed).last(t, 0, "import", "-").want(t, "sealed", 2, "bad_lines", 0)
	sh.text(t, 1, "import", filepath.Join(t.TempDir(), "missing.csv"))
}

// A record is renamed. The watch's lines could delete its old key, and cannot write its new one.
func testImportOfAWatchWithoutValues(t *testing.T, sh shell) {
	since := sh.last(t, 0, "put", "renamed/a", "data").text("epoch")
	sh.text(t, 0, "delete", "renamed/a")
	until := sh.last(t, 0, "put", "renamed/b", "data").text("epoch")
	printed := sh.text(t, 0, "watch", "--json", "--keys-only", "--prefix=renamed/", "--since", since, "--until", until).Stdout
	_, withoutStart, _ := strings.Cut(printed, "\n")
	sh.text(t, 0, "put", "renamed/a", "data")
	for _, input := range []string{printed, withoutStart} {
		sh.with(input).text(t, 1, "import", "-").want(t, 1, "--keys-only")
		sh.last(t, 0, "get", "renamed/a").want(t, "value", "data")
	}
}

func testRecordUsage(t *testing.T, sh shell) {
	for _, args := range [][]string{
		{"put", "k"}, {"put", "k", "v", "--if-value-hash="}, {"put", "k", "v", "--if-absent", "--if-value-hash", strings.Repeat("0", 64)},
		{"get"}, {"get", ""}, {"get", "--hex", "xyz"}, {"get", "k", "--root", strings.Repeat("0", 64)}, {"get", "k", "--epoch=1", "--root=00"},
		{"range", "a"}, {"range", "b", "a"}, {"range", "a", "--prefix=a"}, {"range", "a", "b", "--prefix=c"}, {"range", "a", "b", "--limit=-1"},
		{"import", "-", "--format=xml"}, {"audit", "--keys-only"}, {"verify"},
	} {
		sh.text(t, 2, args...)
	}
	if out := (shell{config: filepath.Join(t.TempDir(), "none")}).text(t, 1, "root"); !strings.Contains(out.Stderr, "shardroot dev") {
		t.Errorf("without a config: got %q, want advice", out.Stderr)
	}
}

// A proxy in front of a real node changes a value in every reply.
func TestCommandsRejectAChangedValue(t *testing.T) {
	t.Parallel()
	c := Start(t)
	sh := shell{config: c.ConfigPath()}
	sh.last(t, 0, "put", "k", "the truth")
	_, holders := c.Holders(t, []byte("k"))
	fooled, proxies := behindProxies(t, c, func(_ string, _ *http.Request, reply []byte) []byte {
		return []byte(strings.ReplaceAll(string(reply), "the truth", "a forgery"))
	})
	proxy := proxies[holders[0].URL]
	for _, args := range [][]string{{"get", "k"}, {"get", "k", "--node", proxy}, {"range", "k", "l"}} {
		if out := fooled.text(t, 5, args...); out.Stdout != "" {
			t.Errorf("%q printed %q", args, out.Stdout)
		}
	}
	fooled.last(t, 5, "audit", "--full").want(t, "ok", false)
}

func TestImportSurvivesAPausedPrimary(t *testing.T) {
	t.Parallel()
	c := Start(t)
	var rows strings.Builder
	rows.WriteString("key_hex,value\n")
	const keys = 2000
	for i := range 3 * keys {
		fmt.Fprintf(&rows, "%x,%d\n", record(i%keys).Key, i/keys)
	}
	_, holders := c.Holders(t, record(0).Key)
	holders[0].Pause()
	sh := shell{config: c.ConfigPath()}
	sh.with(rows.String()).last(t, 0, "import", "-").want(t, "unknown", 0, "refused", 0)
	holders[0].Resume()
	lines := sh.lines(t, 0, "range", "", "")
	lines[len(lines)-1].want(t, "records", keys)
	for _, record := range lines[:len(lines)-1] {
		record.want(t, "value", 2)
	}
	sh.last(t, 0, "audit", "--full").want(t, "ok", true, "records", keys)
}

// flipByte returns the path of a copy of a file with one bit changed.
func flipByte(t *testing.T, path string, fraction float64) string {
	t.Helper()
	data, err := os.ReadFile(path)
	Check(t, err)
	data[int(fraction*float64(len(data)-1))] ^= 1
	changed := filepath.Join(t.TempDir(), "changed")
	Check(t, os.WriteFile(changed, data, 0o644))
	return changed
}
