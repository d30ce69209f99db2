package e2e

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// installChart follows docs/kubernetes.md. It returns a function that follows one more of its blocks, and one that requires a working registry.
func installChart(t *testing.T, domain, values string) (k *kube, follow func(text string), works func()) {
	chart, err := filepath.Abs(filepath.Join("..", "..", "..", "deploy", "chart"))
	Check(t, err)
	k = newKube(t)
	localize := strings.NewReplacer("reg.default.svc", domain, "deploy/chart", chart+" --set 'flags={--memory=128MiB}' "+values,
		"shardroot init", "shardroot init --shards 5 --slots 16 --epoch-interval "+EpochInterval.String())
	follow = func(text string) {
		t.Helper()
		k.run("domain=" + domain + "\n" + localize.Replace(shellBlock(t, "kubernetes.md", text)))
	}
	follow("helm install")
	follow("kubectl wait")
	k.run(`test -z "$(find reg -name first-start)"`)
	written := 0
	return k, follow, func() {
		t.Helper()
		written++
		k.run(fmt.Sprintf(`export SHARDROOT_CONFIG=reg/client.json; shardroot put k%[1]d v; shardroot members
			for n in {1..%[1]d}; do shardroot get k$n; done`, written))
	}
}

func TestTheChartRunsARegistry(t *testing.T) {
	t.Parallel()
	k, follow, works := installChart(t, "reg.default.svc", "--set machines=6")
	for i := range 5 {
		k.awaitReady(fmt.Sprint("reg-", i))
	}
	works()
	follow("shardroot join")
	k.awaitReady("reg-5")

	// A pod comes back at another address.
	k.pods["reg-0"].stop()
	k.start("reg-0")
	k.awaitReady("reg-0")
	works()

	reads := k.services[slices.IndexFunc(k.services, func(s manifest) bool { return s.at("metadata", "name").value == "reg-reads" })].at("spec")
	for name, p := range k.pods {
		if !k.selects(reads.at("selector"), name) || !k.selects(k.budget.at("spec", "selector", "matchLabels"), name) {
			t.Errorf("%s is outside the Service for reads, or the disruption budget", name)
		}
		k.run(fmt.Sprintf("curl -fsS --retry 5 'http://%s:%v/v1/key?key=k1&forward=1'", p.ip, k.port(reads.at("ports").items()[0].at("targetPort"))))
	}
	checkDockerfile(t, k)
}

func TestTheChartLetsPublishersInThroughLoadBalancers(t *testing.T) {
	t.Parallel()
	k, _, works := installChart(t, "registry.test", "--set external.domain=$domain")
	for name := range k.pods {
		k.awaitReady(name)
	}
	works()
}

// checkDockerfile runs the image's build step, and compares the rest with the chart.
func checkDockerfile(t *testing.T, k *kube) {
	checkout, out := filepath.Join("..", "..", ".."), t.TempDir()
	text := strings.ReplaceAll(string(readFile(t, filepath.Join(checkout, "Dockerfile"))), "\\\n", "")
	find := func(pattern string) string { return regexp.MustCompile("(?m)^" + pattern).FindStringSubmatch(text)[1] }
	var command []string
	Check(t, json.Unmarshal([]byte(find(`ENTRYPOINT (.*)]`)+","+find(`CMD \[(.*)`)), &command))
	if want := k.container().at("command").words(); !slices.Equal(command, want[:len(want)-1]) {
		t.Errorf("the image runs %q, and the chart %q", command, want)
	}
	if got, want := find(`USER (\d+)`), k.set.at("spec", "template", "spec", "securityContext", "runAsUser"); got != want.String() {
		t.Errorf("the image has the user %s, and the chart %v", got, want)
	}
	if version := find(`FROM .* golang:(\S+)`); !strings.Contains(string(readFile(t, filepath.Join(checkout, "go.mod"))), "\ngo "+version+"\n") {
		t.Errorf("the image is built with Go %s, which is not the module's", version)
	}
	build := bash(t, "set -e; VERSION=v1.2.3\n"+strings.ReplaceAll(find(`RUN (.* go build .*)`)+"\n/out/shardroot version", "/out/", out+"/"))
	build.Dir = checkout
	if printed, err := build.CombinedOutput(); err != nil || !strings.Contains(string(printed), "version v1.2.3") {
		t.Errorf("the image's build: got %v and %s", err, printed)
	}
}
