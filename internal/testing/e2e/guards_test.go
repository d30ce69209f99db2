package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/verify"
)

func editConfig(t *testing.T, path string, change func(*client.Config)) client.Config {
	t.Helper()
	config, err := client.LoadConfig(path)
	Check(t, err)
	change(&config)
	Check(t, config.Save(path))
	return config
}

func TestGuardsThatWereAskedForHold(t *testing.T) {
	t.Parallel()
	small := func(o *devcluster.Options) { o.Nodes, o.Sealers, o.Spec.Shards = 3, 1, 2 }
	c, other := Start(t, small), Start(t, small)
	sh, witness := shell{config: c.ConfigPath()}, idleWitness(t)
	required := client.Witnesses{Keys: []string{witness}}
	requires := func(path string) bool {
		return slices.Equal(editConfig(t, path, func(*client.Config) {}).Witnesses.Keys, required.Keys)
	}

	t.Run("keys in hex", func(t *testing.T) {
		sh.with("key,value\n6869,table\n").text(t, 0, "import", "--hex", "-")
		sh.with(`{"key":"686f","value":"lines"}`).text(t, 1, "import", "--hex", "-") // That member may be text.
		sh.with(`{"id":"686f","value":"lines"}`).text(t, 0, "import", "--hex", "--key-column", "id", "-")
		sh.last(t, 0, "get", "hi").want(t, "value", "table")
		sh.last(t, 0, "get", "ho").want(t, "value", "lines")
	})

	t.Run("a trace that is only preloaded", func(t *testing.T) {
		const trace = `{"phase":"preload","op":"put","key":"traced"}` + "\n" + `{"op":"delete","key":"traced"}`
		sh.with(trace).text(t, 0, "bench", "--trace=-", "--duration=0")
		sh.text(t, 0, "get", "traced")
		sh.with(trace).text(t, 1, "bench", "--trace=-", "--witness", witness).want(t, 1, "witnesses: ")
	})

	t.Run("an export's witnesses", func(t *testing.T) {
		dir, target := t.TempDir(), shell{config: other.ConfigPath()}
		sh.text(t, 0, "export", dir)
		target.text(t, 5, "restore", dir, "--from", sh.config, "--witness", witness).want(t, 5, "cosigned by 0")
		sh.text(t, 1, "verify-export", dir, "--witness-relay=http://relay.example").want(t, 1, "no witness's key")
	})

	t.Run("a renewal", func(t *testing.T) {
		own := filepath.Join(t.TempDir(), "own")
		Run(t, "", "credential", "request", own).want(t, 0, "request.pem")
		answer := func(from *Cluster) string {
			return from.issue(t, "publisher", "acme", "--all-keys", "--request", filepath.Join(own, "request.pem")).config
		}
		path := filepath.Join(own, "client.json")
		Run(t, "", "credential", "accept", own, answer(c)).want(t, 0, "may write")
		first := editConfig(t, path, func(c *client.Config) { c.Witnesses = required })
		Run(t, "", "credential", "accept", own, answer(other)).want(t, 1, "another registry")
		Run(t, "", "credential", "accept", own, answer(c)).want(t, 0, "may write")
		if !requires(path) || editConfig(t, path, func(*client.Config) {}).Certificate == first.Certificate {
			t.Error("the config has lost its witnesses, or kept its old certificate")
		}

		listed := []verify.KeptPrefix{{Prefix: "a/", From: 5}, {Prefix: "b/", From: 6}, {Prefix: "c/", From: 7}}
		editConfig(t, path, func(c *client.Config) { c.History = listed[:2] })
		later := answer(c)
		editConfig(t, later, func(c *client.Config) {
			c.History = []verify.KeptPrefix{{Prefix: "a/", From: 9}, {Prefix: "b", From: 9}, listed[2]}
		})
		Run(t, "", "credential", "accept", own, later).want(t, 0, "may write")
		if got := editConfig(t, path, func(*client.Config) {}).History; !slices.Equal(got, listed) {
			t.Errorf("got the kept prefixes %v, want its own and the new one: %v", got, listed)
		}
	})

	t.Run("a ceremony's key", func(t *testing.T) {
		key, sample := filepath.Join(t.TempDir(), "key"), filepath.Join(t.TempDir(), "sample")
		Run(t, "", "ceremony", "contribute", "--registry=r", "--shards=2", "--slots=64", "--party=p", "--out", key).want(t, 0, "fingerprint")
		Run(t, "", "dev", "--dir", c.Dir, "--key", key).want(t, exitUsage, "another opening key")
		Check(t, os.WriteFile(sample, []byte("a\nb\n"), 0o600))
		Run(t, "", "dev", "--dir", c.Dir, "--sample", sample).want(t, exitUsage, "has its ranges already")
		verify := exec.CommandContext(t.Context(), Binary(t), "ceremony", "verify", key)
		verify.Env = append(verify.Environ(), "SHARDROOT_CONFIG="+sh.config)
		if out, _ := verify.CombinedOutput(); verify.ProcessState.ExitCode() != 5 {
			t.Errorf("with the config of another registry in the environment: got %s, want exit code 5", out)
		}
	})

	t.Run("the witnesses in dev's config", func(t *testing.T) {
		editConfig(t, other.ConfigPath(), func(c *client.Config) { c.Witnesses = required })
		other.Close()
		startDev(t, other.Dir)
		if !requires(other.ConfigPath()) {
			t.Error("they are gone")
		}
	})
}
