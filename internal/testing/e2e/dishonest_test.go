package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/signing"
)

// buildLiar builds the program with the methods in testdata/liar in place of the
// real ones of the same names, which it keeps under the prefix "honest".
func buildLiar(t *testing.T) string {
	t.Helper()
	dir, replace := t.TempDir(), map[string]string{}
	method := regexp.MustCompile(`(?m)^func \((?:\w+ )?(\*?\w+)\) (\w+)\(`)
	for name, pkg := range map[string]string{"node": "node", "replica": "node/replica", "signing": "net/signing"} {
		pkgDir, err := filepath.Abs(filepath.Join("..", "..", pkg))
		Check(t, err)
		lies, err := filepath.Abs(filepath.Join("testdata", "liar", name+".go.txt"))
		Check(t, err)
		replace[filepath.Join(pkgDir, "liar.go")] = lies
		text, err := os.ReadFile(lies)
		Check(t, err)
		sources, err := filepath.Glob(filepath.Join(pkgDir, "*.go"))
		Check(t, err)
		for _, path := range sources {
			source, err := os.ReadFile(path)
			Check(t, err)
			for _, m := range method.FindAllStringSubmatch(string(text), -1) {
				source = regexp.MustCompile(`(?m)^(func \(\w+ `+regexp.QuoteMeta(m[1])+`\) )(`+m[2]+`\()`).ReplaceAll(source, []byte("${1}honest$2"))
			}
			replace[path] = filepath.Join(dir, name+"-"+filepath.Base(path))
			Check(t, os.WriteFile(replace[path], source, 0o644))
		}
	}
	return buildWith(t, replace)
}

var liarPath = flag.String("liar", "", "where to put the lying program, for js/test/refusals.test.js")

func TestBuildTheLiar(t *testing.T) {
	if *liarPath == "" {
		t.Skip("it builds a program for other tests, and needs -liar")
	}
	program, err := os.ReadFile(buildLiar(t))
	Check(t, err)
	Check(t, os.WriteFile(*liarPath, program, 0o700))
}

// A siege is a cluster of three nodes, so that a liar is a member of every shard.
type siege struct {
	*Cluster
	t    *testing.T
	liar *devcluster.Process
	// want has what the publishers have written, and ever each value that a key has had.
	want map[string]string
	ever map[[2]string]bool
	// told has the id under which the liar was last sent each record. put uses the same.
	told map[[2]string]client.RequestID
}

// attacks are the cues that the liar knows. Each gets a shard of its own.
var attacks = []string{"invent", "alter", "delete", "unsigned", "replay", "revoked"}

func besiege(t *testing.T, program string, liars int) *siege {
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Spec.Shards, o.Signed = 3, 24, true })
	for _, p := range c.Nodes[:liars] {
		p.Kill()
		p.Command[0] = program
		c.Restart(t, p)
	}
	return &siege{Cluster: c, t: t, liar: c.Nodes[0], want: map[string]string{}, ever: map[[2]string]bool{}, told: map[[2]string]client.RequestID{}}
}

// keys returns a key in each shard whose route passes a test.
func (s *siege) keys(test func(httpwire.RouteJSON) bool) (keys []string) {
	body, err := daemon.Probe(s.t.Context(), s.liar.URL+httpwire.PathMap)
	Check(s.t, err)
	var shards httpwire.MapJSON
	Check(s.t, json.Unmarshal(body, &shards))
	for _, route := range shards.Routes {
		// The liar cuts a key at its first "!".
		if key := string(route.Lo) + "\x00k"; !strings.Contains(key, "!") && test(route) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (s *siege) leads(r httpwire.RouteJSON) bool { return r.Primary.String() == s.liar.Name }

func anyRoute(httpwire.RouteJSON) bool { return true }

// put writes a value to keys, which must all be sealed.
func (s *siege) put(value string, keys ...string) (writes []client.Write, results []client.Result) {
	s.t.Helper()
	for _, key := range keys {
		writes = append(writes, client.Write{Key: []byte(key), Value: []byte(value), RetryOf: s.told[[2]string{key, value}]})
		s.want[key], s.ever[[2]string{key, value}] = value, true
	}
	results, err := s.Client.Write(s.t.Context(), writes...)
	Check(s.t, err)
	for i, r := range results {
		if r.Outcome != client.Sealed && r.Outcome != client.Superseded {
			s.t.Fatalf("the write to %q got %+v", keys[i], r)
		}
	}
	return writes, results
}

// tell sends a publisher's writes in one request to the liar, whoever leads their shards, and waits for its answers.
func (s *siege) tell(configPath, value string, keys ...string) error {
	s.t.Helper()
	config, err := client.LoadConfig(configPath)
	Check(s.t, err)
	signer, err := signing.NewSigner([]byte(config.CA), []byte(config.Certificate+"\n"+config.Key))
	Check(s.t, err)
	settings, err := config.TLS()
	Check(s.t, err)
	root, err := s.Client.Root(s.t.Context())
	if err != nil {
		return err
	}
	var batch httpwire.Writes
	for _, key := range keys {
		w := wire.Write{ID: wire.RequestID{Epoch: root.Epoch}, Key: []byte(key), Value: []byte(value)}
		_, _ = rand.Read(w.ID.Nonce[:])
		signer.Sign([]*wire.Write{&w})
		batch.Writes, s.told[[2]string{key, value}] = append(batch.Writes, w), client.RequestID{Epoch: w.ID.Epoch, Nonce: w.ID.Nonce}
	}
	direct := http.Client{Transport: &http.Transport{TLSClientConfig: settings, DisableKeepAlives: true}, Timeout: Patience}
	reply, err := direct.Post(s.liar.WriteURL+httpwire.PathWrites, "application/octet-stream", bytes.NewReader(codec.Append(nil, &batch)))
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("the liar answered %s", body)
	}
	return err
}

// attackAsPrimary cues each attack in a shard that the liar leads, and returns the cues. A failover
// can come between the two, so it does that until the attacks on those keys have had their effect.
func (s *siege) attackAsPrimary(effect func(victims []string) error) (cues []string) {
	keys, held := s.keys(anyRoute), []string{"!keep"}
	for _, key := range keys {
		held = append(held, key+"!hold")
	}
	stolen := s.issue(s.t, "publisher", "stolen", "--all-keys")
	Eventually(s.t, func() error { return s.tell(stolen.config, "revoked", held...) })
	s.Run(s.t, "", "revoke", "publisher", "stolen").want(s.t, 0, "revoked")
	Eventually(s.t, func() error { return s.tell(s.ConfigPath(), "honest, and old", append([]string{"!keep"}, keys...)...) })
	s.put("honest, and old", keys...)
	s.put("honest", keys...)
	var victims []string
	Eventually(s.t, func() (err error) {
		if led := s.keys(s.leads); len(led) >= len(attacks) {
			victims, cues = led, nil
			for i, attack := range attacks {
				cues = append(cues, victims[i]+"!"+attack)
			}
			err = s.tell(s.ConfigPath(), "honest", cues...)
		} else if victims == nil {
			return fmt.Errorf("the liar leads only %d shards", len(led))
		}
		return errors.Join(err, effect(victims))
	})
	for _, attack := range attacks {
		s.awaitLie("as a primary: " + attack)
	}
	return cues
}

func (s *siege) awaitLie(lie string) {
	s.t.Helper()
	Eventually(s.t, func() error {
		log, err := os.ReadFile(s.liar.Log)
		if err == nil && !bytes.Contains(log, []byte("lied "+lie)) {
			err = fmt.Errorf("the liar has not lied %s", lie)
		}
		return err
	})
}

// checkHistory requires that no epoch has a record that was not written, and that the
// newest has all that were.
func (s *siege) checkHistory() {
	s.t.Helper()
	root, err := s.Client.Root(s.t.Context())
	Check(s.t, err)
	var records map[string]string
	for epoch := root.Epoch - min(root.Epoch, s.Spec.WindowEpochs/2); epoch <= root.Epoch; epoch++ {
		before := records
		records = contents(s.t, s.Client, client.AtEpoch(epoch))
		for key, value := range records {
			if !s.ever[[2]string{key, value}] || before[key] == "honest" && value == "honest, and old" {
				s.t.Errorf("epoch %d has %q = %q", epoch, key, value)
			}
		}
	}
	if !maps.Equal(records, s.want) {
		s.t.Errorf("got %q, want %q", records, s.want)
	}
}

func TestDishonestNodes(t *testing.T) {
	t.Parallel()
	Binary(t)
	program := buildLiar(t)
	t.Run("one gets nothing false sealed", func(t *testing.T) {
		t.Parallel()
		s := besiege(t, program, 1)
		cues := s.attackAsPrimary(func([]string) error {
			if status := s.Run(t, "", "status").Stdout; !strings.Contains(status, "faulty") {
				return fmt.Errorf("status blames nobody: %s", status)
			}
			return nil
		})
		s.put("honest", cues...)
		Eventually(t, func() error {
			if led := s.keys(s.leads); len(led) > 0 {
				return fmt.Errorf("the liar still leads %d shards", len(led))
			}
			return nil
		})
		keys := s.keys(anyRoute)
		writes, results := s.put("honest, and first", keys...)
		s.put("honest, and second", keys...)
		s.checkHistory()

		// A node that has lost its disk has only the liar to repair from, for a while.
		wiped, other := s.Nodes[1], s.Nodes[2]
		wiped.Kill()
		Check(t, os.RemoveAll(wiped.DataDir))
		other.Pause()
		Check(t, wiped.Start())
		s.awaitLie("to a repair")
		other.Resume()
		s.Restart(t)
		s.checkHistory()
		s.Run(t, "", "audit", "--full").want(t, 0, "")
		// A primary is the last to be asked for ids, so this time the liar is the first.
		wiped.Kill()
		Check(t, os.RemoveAll(wiped.DataDir))
		Eventually(t, func() error {
			if rest := s.keys(func(r httpwire.RouteJSON) bool { return r.Primary.String() != other.Name }); len(rest) > 0 {
				return fmt.Errorf("%s does not yet lead %d shards", other.Name, len(rest))
			}
			return nil
		})
		Check(t, wiped.Start())
		s.Restart(t)
		s.awaitLie("about ids")
		for i := range writes {
			writes[i].RetryOf = results[i].ID
		}
		_, err := s.Client.Write(t.Context(), writes...)
		Check(t, err)

		for i := range keys {
			keys[i] += "backup"
		}
		s.put("honest", keys...)
		s.awaitLie("as a backup")
		s.checkHistory()
		s.Run(t, "", "audit", "--full").want(t, 0, "")
		// The liar has accused both other nodes throughout.
		status := s.Run(t, "", "status").Stdout
		if strings.Count(status, "faulty") != 1 || !hasLineWith(status, "faulty   "+s.liar.Name, wiped.Name, other.Name) {
			t.Errorf("status does not blame the liar alone: %s", status)
		}
	})
	// This shows that the attacks are real, and that only the honest backups stop them.
	t.Run("two do", func(t *testing.T) {
		t.Parallel()
		s := besiege(t, program, 2)
		s.attackAsPrimary(func(keys []string) (err error) {
			want := map[string]string{
				keys[0] + "/invented": "forged", keys[1] + "!alter": "forged", keys[2]: "", keys[3]: "forged", keys[4]: "honest, and old", keys[5] + "!hold": "revoked",
			}
			got := contents(t, s.Client)
			for key, value := range want {
				if got[key] != value {
					err = errors.Join(err, fmt.Errorf("%q is %q, want %q", key, got[key], value))
				}
			}
			return err
		})
	})
}
