package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
)

func TestOneInvitationAdmitsVolunteersOfWhomNoShardHasTwo(t *testing.T) {
	t.Parallel()
	const volunteers = 3
	c := Start(t, func(o *devcluster.Options) { o.Nodes = 3 })
	sh := shell{config: c.ConfigPath()}
	records := seal(t, c.Client, 0, 200)
	c.Run(t, "", "invite", "--machines", "3").want(t, exitUsage, "either --domain")
	c.Run(t, "", "invite", "--machines", "3", "--domain", "v", "--sealer").want(t, exitUsage, "--sealer")
	c.Run(t, "", "invite", "--machines", "3", "--domain", "v", "--until", "2020-01-01").want(t, exitUsage, "positive")
	c.Run(t, "", "invite", "127.0.0.1", "--machines", "3").want(t, exitUsage, "--machines")
	invite := func(flags ...string) string {
		return strings.TrimSpace(c.Run(t, "", append([]string{"invite", "--machines", fmt.Sprint(volunteers), "--domain", "volunteers"}, flags...)...).want(t, 0, "").Stdout)
	}
	join := func(dir, invitation string) Output {
		return Run(t, "", "join", "--no-serve", dir, invitation, "--port", fmt.Sprint(devcluster.FreePorts(3)))
	}

	invitation := invite("--valid", "2000h")
	Run(t, "", "join", t.TempDir(), invitation, "--port", fmt.Sprint(c.Spec.Machines[0].Port)).want(t, exitRefused, "node-1 already has the address")
	Run(t, "", "join", t.TempDir(), invitation, "--host", "not a host").want(t, exitUsage, "not a host name")
	Run(t, "", "join", "--no-serve", t.TempDir(), invitation, "--host", "0.0.0.0").want(t, exitRefused, "no other machine can dial")
	var stops []func()
	var urls []string
	for i := range volunteers {
		dir, name := t.TempDir(), fmt.Sprint("node-", 4+i)
		// A folder in the way interrupts the join after the sealers have counted it.
		Check(t, os.WriteFile(filepath.Join(dir, name), nil, 0o600))
		join(dir, invitation).want(t, 1, "in the way")
		Check(t, os.Remove(filepath.Join(dir, name)))
		join(dir, invitation).want(t, 0, "joined as "+name)
		folders, err := registry.ReadMachine(dir)
		Check(t, err)
		urls, stops = append(urls, folders[0].Self.URL), append(stops, Spawn(t, "serve", dir, "--memory", "256MiB"))
		sh.lines(t, 0, "members")[len(c.Sealers)+3+i].want(t, "name", name, "domain", "volunteers")
	}
	join(t.TempDir(), invitation).want(t, exitRefused, "has admitted its 3 machines")
	join(t.TempDir(), invite("--valid", "1ms")).want(t, exitRefused, "expired")
	withdrawn := invite()
	c.Run(t, "", "invite", "--withdraw", withdrawn).want(t, 0, "admits nobody")
	join(t.TempDir(), withdrawn).want(t, exitRefused, "withdrawn")

	c.awaitStatus(t, func(s *client.Status) bool {
		return !slices.ContainsFunc(s.Nodes[3:], func(p client.Process) bool { return p.Records == 0 })
	})
	layout, err := c.Client.Layout(t.Context())
	Check(t, err)
	for _, shard := range layout.Shards {
		if theirs := slices.DeleteFunc(slices.Clone(shard.Holders), func(url string) bool { return !slices.Contains(urls, url) }); len(theirs) > 1 {
			t.Errorf("%v hold one shard", theirs)
		}
	}
	for _, stop := range stops {
		stop()
	}
	for _, w := range append(records, seal(t, c.Client, 200, 400)...) {
		Eventually(t, func() error { return prove(t, c.Client, w) })
	}
}
