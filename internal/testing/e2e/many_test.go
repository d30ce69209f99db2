package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

// spreadRecords writes n records over every shard. Each value is its key twice.
func spreadRecords(t *testing.T, c *client.Client, n int) (keys []string) {
	t.Helper()
	var writes []client.Write
	for i := range n {
		key := fmt.Sprintf("%c/%04d", ' '+1+i%94, i)
		keys, writes = append(keys, key), append(writes, client.Write{Key: []byte(key), Value: []byte(key + key)})
	}
	results, err := c.Write(t.Context(), writes...)
	Check(t, err)
	for _, r := range results {
		if r.Outcome != client.Sealed {
			t.Fatalf("a write was %+v", r)
		}
	}
	return keys
}

func TestManyKeysAndDescendingRanges(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Spec.PageRecords = 16 })
	keys := spreadRecords(t, c.Client, 1500)
	sh, receipt := shell{config: c.ConfigPath()}, filepath.Join(t.TempDir(), "receipt")
	asked := append(slices.Clone(keys), "absent", keys[0])
	wantAll := func(lines []object) {
		t.Helper()
		if len(lines) != len(asked) {
			t.Fatalf("got %d lines, want %d", len(lines), len(asked))
		}
		for i, key := range asked {
			if lines[i].want(t, "key", key, "present", key != "absent", "root", lines[0]["root"]); key != "absent" {
				lines[i].want(t, "value", key+key)
			}
		}
	}
	var raw [][]byte
	for _, key := range asked {
		raw = append(raw, []byte(key))
	}
	many, err := c.Client.GetMany(t.Context(), raw) // It sees this client's writes.
	Check(t, err)
	at, list := fmt.Sprint("--epoch=", many.Epoch), "\ufeff"+strings.Join(asked, "\r\n")+"\r\n"
	wantAll(sh.with(list).lines(t, 0, "get", "--keys-from=-", at, "--save", receipt))
	wantAll(sh.lines(t, 0, "verify", receipt))
	wantAll(sh.with(string(many.Receipt().Bytes())).lines(t, 0, "verify", "-"))
	sh.text(t, 5, "verify", flipByte(t, receipt, 0.7))
	sh.with(list).text(t, 5, "get", "--keys-from=-", "--epoch=0", "--root", many.Root.String())
	wantAll(sh.with(list+"\n \t\n\n").lines(t, 0, "get", "--keys-from=-", at))
	for _, bad := range []string{"", "\n\n", "a\x00\n\x00", "\xff\xfe\x3d\xd8", strings.Repeat("k", 1025), strings.Repeat("k", 100000)} {
		sh.with(bad).text(t, 2, "get", "--keys-from=-")
	}
	sh.with("a").text(t, 2, "get", "a", "--keys-from=-")

	t.Run("descending", func(t *testing.T) {
		var got []string
		for end, complete := "", false; !complete; {
			lines := sh.lines(t, 0, "range", "", end, "--descending", "--limit=700", at, "--save", receipt)
			last := lines[len(lines)-1]
			sh.last(t, 0, "verify", receipt).want(t, "descending", true, "records", len(lines)-1, "next", last["next"])
			for _, line := range lines[:len(lines)-1] {
				line.want(t, "value", line.text("key")+line.text("key"))
				got = append(got, line.text("key"))
			}
			end, complete = last.text("next"), last["complete"] == true
		}
		if slices.Reverse(got); !slices.Equal(got, slices.Sorted(slices.Values(keys))) {
			t.Errorf("got %d keys, which are not the %d written in descending order", len(got), len(keys))
		}
	})

	t.Run("lies", func(t *testing.T) {
		_, holders := c.Holders(t, raw[0])
		for name, edit := range map[string]func(*httpwire.Parts){
			"no key":          func(p *httpwire.Parts) { p.Parts = nil },
			"a changed value": func(p *httpwire.Parts) { p.Parts[0].Proof[len(p.Parts[0].Proof)-1] ^= 1 },
			"a key twice":     func(p *httpwire.Parts) { p.Parts = []verify.Part{p.Parts[0], p.Parts[0]} },
		} {
			for _, everyone := range []bool{true, false} {
				fooled, _ := behindProxies(t, c, editing(httpwire.PathKeys, func(node string, _ *http.Request, reply *httpwire.Parts) {
					if everyone || node == holders[0].URL {
						edit(reply)
					}
				}))
				if t.Log(name); everyone {
					fooled.with(list).text(t, 5, "get", "--keys-from=-", at)
				} else {
					wantAll(fooled.with(list).lines(t, 0, "get", "--keys-from=-", at))
				}
			}
		}
		holders[0].Kill()
		wantAll(sh.with(list).lines(t, 0, "get", "--keys-from=-", at))
	})
}
