package chaos

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/sys/wait"
	"github.com/shardroot/shardroot/internal/testing/e2e"
)

// A prometheus is the real program, with the files of deploy/.
type prometheus struct {
	*testing.T
	url string
}

func checkoutFile(t *testing.T, path string) string {
	text, err := os.ReadFile(filepath.Join("..", "..", "..", path))
	e2e.Check(t, err)
	return string(text)
}

// sooner shortens the waits of the files, and leaves their thresholds for disks and stalls.
var sooner = strings.NewReplacer("interval: 10s", "interval: 250ms", "[1m]", "[3s]", "for: 20s", "for: 0s", "for: 1m", "for: 0s",
	"seconds < 30", "seconds < 2", "seconds) > 15", "seconds) > 3")

func startPrometheus(t *testing.T, c *e2e.Cluster) prometheus {
	dir, address := t.TempDir(), fmt.Sprint("127.0.0.1:", devcluster.FreePorts(1))
	for name, text := range map[string]string{
		"prometheus.yml": sooner.Replace(checkoutFile(t, "deploy/prometheus.yml")),
		"alerts.yml":     sooner.Replace(checkoutFile(t, "deploy/alerts.yml")),
		"targets.json":   c.Run(t, "", "members", "--prometheus").Stdout,
	} {
		e2e.Check(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	cmd := daemon.Child(t.Context(), []string{
		"prometheus", "--config.file", filepath.Join(dir, "prometheus.yml"), "--storage.tsdb.path", filepath.Join(dir, "data"), "--web.listen-address", address,
	}, io.Discard)
	e2e.Check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // It was told to end.
	return prometheus{t, "http://" + address}
}

// await waits until a query has a result.
func (p prometheus) await(format string, args ...any) {
	p.Helper()
	e2e.Eventually(p, func() error {
		query := fmt.Sprintf(format, args...)
		var reply struct{ Data struct{ Result []any } }
		body, err := daemon.Probe(p.Context(), p.url+"/api/v1/query?query="+url.QueryEscape(query))
		if err == nil {
			err = json.Unmarshal(body, &reply)
		}
		if err == nil && len(reply.Data.Result) == 0 {
			err = fmt.Errorf("%s has no result", query)
		}
		return err
	})
}

// awaitAlert waits until an alert fires, for the given process unless that is empty.
func (p prometheus) awaitAlert(name, process string) {
	p.Helper()
	p.await(`ALERTS{alertname="Shardroot%s", process=%q, alertstate="firing"}`, name, process)
}

func TestPrometheusFindsEachFault(t *testing.T) {
	if _, err := exec.LookPath("prometheus"); err != nil {
		e2e.Lacks(t, "Prometheus", err)
	}
	t.Parallel()
	w := watch(t, func(o *devcluster.Options) { o.Nodes = 3 }) // With no spare node, a quorum stays lost.
	p := startPrometheus(t, w.Cluster)
	p.await(`count(up == 1) == %d`, len(w.Processes()))
	checkReference(t, w.Nodes[0], w.Sealers[0])
	// How full this machine's own disk is says nothing of the rules.
	p.await(`absent(ALERTS{alertname!="ShardrootDiskFilling"})`)

	_, holders := w.Holders(t, []byte("k"))
	slow, paused := holders[0], holders[1]
	release := w.tamperWithFsync(t, slow, "delay_enter=400ms")
	pausing, stopPausing := context.WithCancel(t.Context())
	resumed := make(chan struct{})
	go func() {
		defer close(resumed)
		for wait.For(pausing, 100*time.Millisecond) {
			paused.Pause()
			wait.For(pausing, 900*time.Millisecond)
			paused.Resume()
		}
	}()
	p.awaitAlert("SlowDisk", slow.Name)
	p.awaitAlert("ProcessStalled", paused.Name)
	e2e.Eventually(t, func() error {
		if out := w.Run(t, "", "status").Stdout; !strings.Contains(out, "(stalled: "+paused.Name+")") {
			return fmt.Errorf("status does not name the node that is paused:\n%s", out)
		}
		return nil
	})
	release()
	stopPausing()
	<-resumed

	slow.Kill()
	paused.Kill()
	p.await(`min(shardroot_cluster_nodes_down) == 2`) // What fires from here on is not left over.
	p.awaitAlert("QuorumLost", "")
	p.await(`ALERTS{alertname="ShardrootLastCopy", risk="last_copy", repair="no_node", alertstate="firing"}`)
	p.awaitAlert("ProcessDown", slow.Name)
	p.awaitAlert("WritesFailing", "")
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	e2e.Check(t, json.Unmarshal([]byte(checkoutFile(t, "deploy/dashboard.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		p.await("%s", strings.ReplaceAll(panel.Targets[0].Expr, "$__rate_interval", "1m"))
	}

	// Figures do not vanish from a sealer that has no leader, or a node that has no root.
	w.Sealers[0].Kill()
	w.Sealers[1].Kill()
	p.awaitAlert("SealingStopped", "")
	p.awaitAlert("NoLeader", "")
	e2e.Check(t, slow.Start())
	p.await(`shardroot_root_age_seconds{process=%q} > 3`, slow.Name)
	p.await(`shardroot_cluster_shards_without_quorum{process=%q} > 0`, w.Sealers[2].Name)
	w.finish(t, paused, w.Sealers[0], w.Sealers[1])
}

func TestEachAlertFiresForItsOwnFault(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		e2e.Lacks(t, "Prometheus", err)
	}
	t.Parallel()
	cmd := exec.CommandContext(t.Context(), "promtool", "test", "rules", "../../../deploy/alerts_test.yml")
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}

// checkReference requires that the manual lists exactly the metrics that the processes
// have, and that the alerts use no other and each has its advice.
func checkReference(t *testing.T, processes ...process) {
	all := func(pattern, text string) (found []string) {
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
			found = append(found, match[1])
		}
		return found
	}
	var exported []string
	for _, p := range processes {
		body, err := daemon.Probe(t.Context(), p.URL+"/metrics")
		e2e.Check(t, err)
		exported = append(exported, all(`# TYPE shardroot_(\w+)`, string(body))...)
	}
	alerts := checkoutFile(t, "deploy/alerts.yml")
	listed := all("`(\\w+)`", strings.Join(all(`(?m)^\|([^|]*)`, checkoutFile(t, "docs/metrics.md")), ""))
	for _, c := range []struct {
		names, among []string
		fault        string
	}{
		{exported, listed, "is not in docs/metrics.md"},
		{append(listed, all(`shardroot_(\w+)`, alerts)...), exported, "is not a metric"},
		{all(`alert: Shardroot(\w+)`, alerts), all("`(\\w+)`", checkoutFile(t, "docs/troubleshooting.md")), "is not in docs/troubleshooting.md"},
		{all(`alert: Shardroot(\w+)`, alerts), all(`- name: (\w+)`, checkoutFile(t, "deploy/alerts_test.yml")), "is not in deploy/alerts_test.yml"},
	} {
		for _, name := range c.names {
			if !slices.Contains(c.among, name) {
				t.Errorf("%s %s", name, c.fault)
			}
		}
	}
}
