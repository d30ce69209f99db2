package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"go.yaml.in/yaml/v3"

	"github.com/shardroot/shardroot/internal/app/daemon"
)

// This file stands in for as much of Kubernetes as the chart uses. Each pod has its own network, behind a
// router that has one too, so nothing of this machine's is changed. DNS is a hosts file, and a Service is NAT.

// A manifest is a part of the rendered chart.
type manifest struct{ value any }

// at follows a path of fields. What is missing is empty.
func (m manifest) at(path ...string) manifest {
	for _, name := range path {
		fields, _ := m.value.(map[string]any)
		m.value = fields[name]
	}
	return m
}

func (m manifest) items() (all []manifest) {
	list, _ := m.value.([]any)
	for _, item := range list {
		all = append(all, manifest{item})
	}
	return all
}

func (m manifest) String() string { return fmt.Sprint(m.value) }

func (m manifest) words() (all []string) {
	for _, item := range m.items() {
		all = append(all, item.String())
	}
	return all
}

type kube struct {
	t           *testing.T
	dir         string
	router      int // the processes that hold these two networks
	workstation int
	networks    int

	set, budget manifest
	services    []manifest
	pods        map[string]*pod
}

type pod struct {
	name, ip string
	stop     func()
}

func newKube(t *testing.T) *kube { return newNetworks(t, "helm", "setpriv", "tar") }

// newNetworks is newKube for a test that has no use for the chart, and needs the given programs.
func newNetworks(t *testing.T, programs ...string) *kube {
	if out, err := bash(t, "unshare --net --mount nft list ruleset", append(programs, "ip", "nsenter", "curl")...).CombinedOutput(); err != nil {
		Lacks(t, "root, and nftables", string(out))
	}
	k := &kube{t: t, dir: t.TempDir(), pods: map[string]*pod{}}
	Check(t, os.WriteFile(filepath.Join(k.dir, "hosts"), nil, 0o644))
	k.router = k.sandbox(t.Context())
	k.in(k.router, "echo 1 >/proc/sys/net/ipv4/ip_forward")
	k.workstation = k.sandbox(t.Context())
	k.connect(k.workstation)
	return k
}

// sandbox returns a process with a network and mounts of its own.
func (k *kube) sandbox(ctx context.Context) int {
	cmd := daemon.Child(ctx, []string{"unshare", "--net", "--mount", "sh", "-ec",
		`ip link set lo up; mount --bind hosts /etc/hosts; echo; exec sleep infinity`}, k.t.Output())
	cmd.Dir, cmd.Stdout = k.dir, nil
	ready, err := cmd.StdoutPipe()
	Check(k.t, errors.Join(err, cmd.Start()))
	k.t.Cleanup(func() { _ = cmd.Wait() })
	_, err = ready.Read(make([]byte, 1))
	Check(k.t, err)
	return cmd.Process.Pid
}

func (k *kube) try(sandbox int, script string) (string, error) {
	cmd := bash(k.t, fmt.Sprintf(`nsenter -t %d --net --mount bash -euo pipefail -c "cd '$PWD'; $script"`, sandbox))
	cmd.Dir, cmd.Env = k.dir, append(cmd.Env, "script="+script, "NO_PROXY=*", "no_proxy=*")
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s\nended with %w after\n%s", script, err, out)
	}
	return string(out), err
}

func (k *kube) in(sandbox int, script string) string {
	k.t.Helper()
	out, err := k.try(sandbox, script)
	Check(k.t, err)
	return out
}

// connect gives a sandbox an address that none has had.
func (k *kube) connect(sandbox int) (ip string) {
	k.networks++
	k.in(k.router, fmt.Sprintf("ip link add v%[1]d up type veth peer name eth0 netns %[2]d; ip addr add 10.1.%[1]d.1/24 dev v%[1]d", k.networks, sandbox))
	k.in(sandbox, fmt.Sprintf("ip link set eth0 up; ip addr add 10.1.%[1]d.2/24 dev eth0; ip route add default via 10.1.%[1]d.1", k.networks))
	return fmt.Sprintf("10.1.%d.2", k.networks)
}

const kubeCommands = `
helm() { shift; command helm lint --strict "${@:2}" && command helm template "$@" >rendered; }
kubectl() {
	[ "$1" = exec ] || return 0
	local pod=$2 container
	while [ "$1" != -- ]; do [ "$1" != -c ] || container=$2; shift; done
	sh "$pod.$container" "${@:2}"
}
`

// run runs an operator's commands, and then starts the pods that the chart now wants.
func (k *kube) run(script string) string {
	k.t.Helper()
	out := k.in(k.workstation, kubeCommands+script)
	k.services = nil
	for documents := yaml.NewDecoder(bytes.NewReader(readFile(k.t, filepath.Join(k.dir, "rendered")))); ; {
		var m manifest
		err := documents.Decode(&m.value)
		if errors.Is(err, io.EOF) {
			break
		}
		switch Check(k.t, err); m.at("kind").String() {
		case "StatefulSet":
			k.set = m
		case "PodDisruptionBudget":
			k.budget = m
		case "Service":
			k.services = append(k.services, m)
		}
	}
	for i := range k.set.at("spec", "replicas").value.(int) {
		if name := fmt.Sprintf("%v-%d", k.set.at("metadata", "name"), i); k.pods[name] == nil {
			if k.start(name); k.set.at("spec", "podManagementPolicy").value != "Parallel" {
				k.awaitReady(name)
			}
		}
	}
	return out
}

func (k *kube) container() manifest {
	return k.set.at("spec", "template", "spec", "containers").items()[0]
}

func (k *kube) port(name manifest) manifest {
	ports := k.container().at("ports").items()
	return ports[slices.IndexFunc(ports, func(p manifest) bool { return p.at("name") == name })].at("containerPort")
}

func (k *kube) selects(selector manifest, pod string) bool {
	labels := maps.Clone(k.set.at("spec", "template", "metadata", "labels").value.(map[string]any))
	labels["statefulset.kubernetes.io/pod-name"] = pod
	for name, value := range selector.value.(map[string]any) {
		if labels[name] != value {
			return false
		}
	}
	return true
}

// inside returns the command line that runs another in a pod's container.
func (k *kube) inside(pod string, container, command manifest) []string {
	return append([]string{"sh", filepath.Join(k.dir, fmt.Sprint(pod, ".", container.at("name")))}, command.words()...)
}

// start runs a pod as the chart's user, on a root that it cannot write, and with the volume that it had.
func (k *kube) start(name string) {
	ctx, cancel := context.WithCancel(k.t.Context())
	spec, sandbox := k.set.at("spec", "template", "spec"), k.sandbox(ctx)
	p, user := &pod{name: name, ip: k.connect(sandbox)}, spec.at("securityContext")
	k.pods[name] = p
	k.publish()
	k.in(sandbox, fmt.Sprintf(`install -d -m 2770 -g %[1]v %[2]s; mount -t tmpfs -o mode=755 image /var/lib; mkdir %[3]v; mount --bind %[2]s %[3]v
		mount -t tmpfs -o mode=755 image /usr/local/bin; touch /usr/local/bin/shardroot; mount --bind %[4]s /usr/local/bin/shardroot
		mount -o remount,bind,ro /`, user.at("fsGroup"), name, k.container().at("volumeMounts").items()[0].at("mountPath"), Binary(k.t)))
	containers := append(spec.at("initContainers").items(), k.container())
	for _, c := range containers {
		Check(k.t, os.WriteFile(k.inside(name, c, manifest{})[1], fmt.Appendf(nil,
			`exec nsenter -t %d --net --mount setpriv --reuid %v --regid %v --clear-groups --no-new-privs --pdeathsig keep `+
				`env -i -C %v PATH=/usr/local/bin:/usr/bin:/bin "$@"`, sandbox, user.at("runAsUser"), user.at("runAsGroup"), c.at("workingDir")), 0o600))
	}
	var (
		running sync.WaitGroup
		log     bytes.Buffer
	)
	running.Go(func() {
		for _, c := range containers {
			if daemon.Child(ctx, k.inside(name, c, c.at("command")), &log).Run() != nil {
				return
			}
		}
	})
	p.stop = func() {
		cancel()
		running.Wait()
	}
	k.t.Cleanup(func() {
		if p.stop(); k.t.Failed() {
			k.t.Logf("%s:\n%s", name, log.Bytes()[max(0, log.Len()-3000):])
		}
	})
}

// publish gives the pods their names and Services. None counts as ready, since none could become so that way.
func (k *kube) publish() {
	var hosts, rules strings.Builder
	for i, service := range k.services {
		spec, name := service.at("spec"), service.at("metadata", "name")
		for _, p := range k.pods {
			switch {
			case !k.selects(spec.at("selector"), p.name) || spec.at("publishNotReadyAddresses").value != true:
			case spec.at("clusterIP").value == "None" && name == k.set.at("spec", "serviceName"):
				fmt.Fprintf(&hosts, "%s %s.%v.default.svc\n", p.ip, p.name, name)
			case spec.at("type").value == "LoadBalancer":
				fmt.Fprintf(&hosts, "10.2.0.%d %v\n", i, service.at("metadata", "annotations", "external-dns.alpha.kubernetes.io/hostname"))
				for _, port := range spec.at("ports").items() {
					fmt.Fprintf(&rules, "ip daddr 10.2.0.%d tcp dport %v dnat to %s:%v;", i, port.at("port"), p.ip, k.port(port.at("targetPort")))
				}
			}
		}
	}
	Check(k.t, os.WriteFile(filepath.Join(k.dir, "hosts"), []byte(hosts.String()), 0o644))
	k.in(k.router, `nft -f - <<<'table ip services; flush table ip services; table ip services {
		chain in { type nat hook prerouting priority dstnat; `+rules.String()+` }
		chain out { type nat hook postrouting priority srcnat; ct status dnat masquerade; }
	}'`)
}

// awaitReady waits until each of a pod's probes has passed.
func (k *kube) awaitReady(name string) {
	k.t.Helper()
	startup := k.inside(name, k.container(), k.container().at("startupProbe", "exec", "command"))
	Eventually(k.t, func() error {
		if out, err := exec.CommandContext(k.t.Context(), startup[0], startup[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("the startup probe of %s: %s", name, out)
		}
		return nil
	})
	for _, probe := range []string{"readinessProbe", "livenessProbe"} {
		Eventually(k.t, func() error { return k.probe(name, probe) })
	}
}

func (k *kube) probe(pod, kind string) error {
	get := k.container().at(kind, "httpGet")
	script := fmt.Sprintf("curl -fsS http://%s:%v%v", k.pods[pod].ip, k.port(get.at("port")), get.at("path"))
	for _, header := range get.at("httpHeaders").items() {
		script += fmt.Sprintf(" -H '%v: %v'", header.at("name"), header.at("value"))
	}
	_, err := k.try(k.router, script)
	return err
}
