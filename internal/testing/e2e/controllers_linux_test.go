package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
)

// This file gives the chart to Kubernetes' own API server and controllers, which decide when a pod goes.
// The test is the kubelet. Its pods run nothing, and are ready when it says so.

const (
	podsPath = "/api/v1/namespaces/default/pods"
	// startLooks is for how many of the kubelet's looks a new pod stays unready.
	startLooks = 8
	// The container of brokenImage never runs. That of nodelessImage does, but its node keeps ending.
	// That of aloneImage runs, and waits for a full stop.
	brokenImage, nodelessImage, aloneImage = "broken", "nodeless", "alone"
)

type controlPlane struct {
	t     *testing.T
	dir   string
	looks map[string]int // by each pod's uid
}

func startControlPlane(t *testing.T) *controlPlane {
	bash(t, "", "etcd", "kube-apiserver", "kube-controller-manager", "kubectl", "helm", "openssl")
	k, port := &controlPlane{t, t.TempDir(), map[string]int{}}, devcluster.FreePorts(3)
	Check(t, os.WriteFile(filepath.Join(k.dir, "config"), fmt.Appendf(nil, `{"apiVersion": "v1", "kind": "Config", "current-context": "c",
		"contexts": [{"name": "c", "context": {"cluster": "c", "user": "u"}}], "users": [{"name": "u", "user": {"token": "test"}}],
		"clusters": [{"name": "c", "cluster": {"server": "https://127.0.0.1:%d", "certificate-authority": "tls/apiserver.crt"}}]}`, port), 0o600))
	k.run("echo test,admin,1,system:masters >tokens; openssl genrsa -out accounts.key 2048")
	store := fmt.Sprint("http://127.0.0.1:", port+1)
	k.serve("etcd --unsafe-no-fsync --listen-client-urls %s --advertise-client-urls %[1]s --listen-peer-urls http://127.0.0.1:%d", store, port+2)
	k.serve("kube-apiserver --etcd-servers %s --secure-port %d --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --endpoint-reconciler-type none "+
		"--cert-dir tls --token-auth-file tokens --disable-admission-plugins ServiceAccount --service-cluster-ip-range 10.0.0.0/24 "+
		"--service-account-issuer test --service-account-key-file accounts.key --service-account-signing-key-file accounts.key", store, port)
	Eventually(t, func() error { return k.command("kubectl get --raw /readyz && kubectl get namespace default").Run() })
	k.serve("kube-controller-manager --kubeconfig config --controllers statefulset,disruption --leader-elect=false --secure-port 0")
	return k
}

func (k *controlPlane) serve(format string, args ...any) {
	var log bytes.Buffer
	cmd := daemon.Child(k.t.Context(), strings.Fields(fmt.Sprintf(format, args...)), &log)
	cmd.Dir, cmd.Cancel = k.dir, func() error { return cmd.Process.Kill() }
	Check(k.t, cmd.Start())
	k.t.Cleanup(func() {
		if _ = cmd.Wait(); k.t.Failed() {
			k.t.Logf("%s:\n%s", cmd.Args[0], log.Bytes()[max(0, log.Len()-2000):])
		}
	})
}

func (k *controlPlane) command(script string) *exec.Cmd {
	deploy, err := filepath.Abs(filepath.Join("..", "..", "..", "deploy"))
	Check(k.t, err)
	cmd := bash(k.t, "set -e; "+strings.ReplaceAll(script, "deploy/", deploy+"/"))
	cmd.Dir, cmd.Env = k.dir, append(cmd.Env, "HOME="+k.dir, "KUBECONFIG="+filepath.Join(k.dir, "config"))
	return cmd
}

func (k *controlPlane) run(script string) []byte {
	k.t.Helper()
	cmd, stderr := k.command(script), new(bytes.Buffer)
	cmd.Stderr = stderr
	out, err := cmd.Output()
	if err != nil {
		k.t.Fatalf("%s\nended with %v after\n%s", script, err, stderr)
	}
	return out
}

// look does the kubelets' work once, and returns how many pods were ready before.
func (k *controlPlane) look() (ready int) {
	var list manifest
	Check(k.t, json.Unmarshal(k.run("kubectl get --raw "+podsPath), &list.value))
	for _, pod := range list.at("items").items() {
		name, uid, script := pod.at("metadata", "name"), pod.at("metadata", "uid").String(), ""
		image := pod.at("spec", "containers").items()[0].at("image").value
		hopeless := image == brokenImage || image == nodelessImage || image == aloneImage
		switch k.looks[uid]++; {
		case pod.at("metadata", "deletionTimestamp").value != nil:
			// The budget must have seen it go, or it takes the next pod of that name for this one.
			script = `[ "$(kubectl get pdb reg -o jsonpath={.status.disruptedPods})" ] || kubectl delete pod %v --force --wait=false`
		case pod.at("spec", "nodeName").value == nil:
			script = `kubectl create --raw ` + podsPath + `/%v/binding -f - <<<'{"metadata": {"name": "%[1]v"}, "target": {"name": "host"}}'`
		case pod.at("status", "containerStatuses").value == nil:
			// Each pod has a sidecar, which always runs.
			const runs = `{"running": {"startedAt": "2026-01-01T00:00:00Z"}}`
			phase, state := "Pending", runs
			if image == brokenImage {
				state = `{"waiting": {"reason": "CrashLoopBackOff"}}`
			}
			if hopeless {
				phase = "Running" // The budget does not hold a pending pod back.
			}
			script = `kubectl patch pod %v --subresource status -p '{"status": {"phase": "` + phase + `", "containerStatuses": [` +
				`{"name": "proxy", "state": ` + runs + `}, {"name": "shardroot", "state": ` + state + `}]}}'`
		case hopeless:
		case pod.at("status", "phase").value == "Running":
			ready++
		case k.looks[uid] > startLooks:
			script = `kubectl patch pod %v --subresource status -p '{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}}'`
		}
		if script != "" {
			_ = k.command(fmt.Sprintf(script, name)).Run() // The pod may have gone meanwhile.
		}
	}
	return ready
}

func TestAnUpdateOfTheChartTakesOnePodAtATime(t *testing.T) {
	t.Parallel()
	const pods = 3
	k := startControlPlane(t)
	k.run(fmt.Sprint("helm install reg deploy/chart --set image=first --set machines=", pods))
	until := func(done func(ready int) bool, least int) {
		t.Helper()
		Eventually(t, func() error {
			ready := k.look()
			if ready < least {
				t.Fatalf("only %d of %d pods are ready", ready, pods)
			} else if done(ready) {
				return nil
			}
			return fmt.Errorf("%d pods are ready", ready)
		})
	}
	until(func(ready int) bool { return ready == pods }, 0)

	// The manual's update is overtaken by another while its second pod is down.
	update := k.command(strings.Replace(shellBlock(t, "kubernetes.md", "roll.sh"), "deploy/roll.sh", "exec deploy/roll.sh", 1))
	update.Stderr = t.Output()
	Check(t, update.Start())
	var failure error
	ended := make(chan struct{})
	go func() {
		failure = update.Wait()
		close(ended)
	}()
	t.Cleanup(func() { <-ended })
	running := func(image string, count int) {
		t.Helper()
		until(func(int) bool {
			images := k.run("kubectl get pods --field-selector status.phase=Running -o 'jsonpath={.items[*].spec.containers[0].image}'")
			return bytes.Count(images, []byte(image)) >= count
		}, pods-1)
	}
	running("IMAGE", 1)
	until(func(ready int) bool { return ready < pods }, pods-1)
	k.run("helm upgrade reg deploy/chart --reuse-values --set image=last")
	for updated := range pods {
		running("last", updated+1)
	}
	<-ended
	Check(t, failure)
}

// execStandIn answers `kubectl exec` as a pod does whose node listens only once it is ready.
// Its sealer is ready whenever it runs, except in the pod $sealerless until that is updated.
const execStandIn = `kubectl() {
	if [ "$1" != exec ]; then command kubectl "$@"; return; fi
	case "$(command kubectl get pod "$2" -o 'jsonpath={.status.phase} {.spec.containers[0].image}'),$2,$*" in
	"Running nodeless,${sealerless-},"*7403*) echo "down sealer-${2#reg-}" ;;
	Running*7403*) echo "ready sealer-${2#reg-}" ;;
	"Running alone,"*readyz*) printf 'HTTP/1.0 503 Service Unavailable\r\nShardroot-Full-Stop: 1\r\n\r\n' ;;
	"Running broken,"*) echo 'container not found'; false ;;
	"Running sound,"* | "Running alone,"*) ;;
	*) echo 'bash: connect: Connection refused'; false ;;
	esac
}; export -f kubectl; `

func TestAnUpdateOfTheChartReplacesPodsThatCannotStart(t *testing.T) {
	t.Parallel()
	const pods = 3
	for name, c := range map[string]struct {
		image, sealerless string
		mostAway          int
	}{
		brokenImage:                    {brokenImage, "", pods},
		nodelessImage:                  {nodelessImage, "", 1},
		"beside a sealer that is down": {nodelessImage, "reg-2", 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			k, image := startControlPlane(t), c.image
			k.run(fmt.Sprint("helm install reg deploy/chart --set machines=", pods, " --set image=", image))
			count := func(path, word string) int {
				return bytes.Count(k.run("kubectl get pods -o 'jsonpath={.items[*]"+path+"}'"), []byte(word))
			}
			Eventually(t, func() error {
				if k.look(); count(".spec.nodeName", "host") < pods || image == nodelessImage && count(".status.containerStatuses[1]", "running") < pods {
					return errors.New("some pods have yet to start")
				}
				return nil
			})
			update := k.command(execStandIn + "export sealerless=" + c.sealerless + "; helm upgrade reg deploy/chart --reuse-values --set image=sound; exec deploy/roll.sh reg")
			update.Stderr = t.Output()
			Check(t, update.Start())
			Eventually(t, func() error {
				outdated := count(".spec.containers[0].image", image)
				if c.sealerless != "" && outdated < pods &&
					string(k.run("kubectl get pod --ignore-not-found -o 'jsonpath={.spec.containers[0].image}' "+c.sealerless)) == image {
					t.Fatalf("another pod went while the sealer of %s was down", c.sealerless)
				}
				ready := k.look()
				if away := pods - outdated - ready; away > c.mostAway {
					t.Fatalf("%d pods are away", away)
				} else if ready < pods {
					return fmt.Errorf("%d pods are ready", ready)
				}
				return nil
			})
			Check(t, update.Wait())
		})
	}
}

func TestAnUpdateOfTheChartThatNeedsAFullStopEndsAtTheFirstPod(t *testing.T) {
	t.Parallel()
	const pods = 3
	k := startControlPlane(t)
	k.run(fmt.Sprint("helm install reg deploy/chart --set image=sound --set machines=", pods))
	roll := func(helm string) (string, error) {
		var out bytes.Buffer
		update := k.command(execStandIn + helm + "; exec deploy/roll.sh reg")
		update.Stdout, update.Stderr = t.Output(), io.MultiWriter(&out, t.Output())
		ended := make(chan error, 1)
		go func() { ended <- update.Run() }()
		Eventually(t, func() error {
			if ready := k.look(); len(ended) == 0 {
				return fmt.Errorf("the script still runs, and %d pods are ready", ready)
			}
			return nil
		})
		err := <-ended
		return out.String(), err
	}
	_, err := roll("true")
	Check(t, err)
	if out, err := roll("helm upgrade reg deploy/chart --reuse-values --set image=" + aloneImage); err == nil || !strings.Contains(out, "kubectl delete pods") {
		t.Errorf("got %v and %q, want a failure with the steps", err, out)
	}
	if ready := k.look(); ready != pods-1 {
		t.Errorf("%d of %d pods are ready, want all but the first", ready, pods)
	}
	_, err = roll("helm rollback reg")
	Check(t, err)
}

// The script's own questions are put to folders and ports that stand in for the pods reg-0, reg-1 and so on.
func TestAnUpdateOfTheChartSparesTheSeatsAndIgnoresAReplacedSealer(t *testing.T) {
	ready := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer ready.Close()
	ports := map[string]int{"up": ready.Listener.Addr().(*net.TCPAddr).Port, "down": devcluster.FreePorts(1)}
	for name, c := range map[string]struct{ pods, want string }{
		"a replaced sealer's folder is left":  {"sealer-1:up sealer-2:up sealer-3:down sealer-3:up", "goes"},
		"its own predecessor's is":            {"sealer-1:up sealer-2:up sealer-3:up sealer-1:down", "goes"},
		"a copy of a folder is":               {"sealer-1:up sealer-2:up sealer-3:up sealer-3.bak:down", "goes"},
		"a sealer is down":                    {"sealer-1:up sealer-2:up sealer-3:down node-4:down", "reg-0 stays until these are back: sealer-3\n"},
		"the successor is down too":           {"sealer-1:up sealer-2:up sealer-3:down sealer-3:down", "reg-0 stays until these are back: sealer-3\n"},
		"a pod cannot be asked":               {"sealer-1:up sealer-2:up :", "reg-0 stays until these are back: reg-2\n"},
		"one of five is down, and has a twin": {"sealer-1:up sealer-2:up sealer-3:up sealer-4:up sealer-5:down sealer-5:down", "goes"},
	} {
		dir := t.TempDir()
		for i, pod := range strings.Fields(c.pods) {
			folder, state, _ := strings.Cut(pod, ":")
			home := filepath.Join(dir, fmt.Sprint("reg-", i))
			if Check(t, os.MkdirAll(filepath.Join(home, "machine", folder), 0o755)); state != "" {
				Check(t, os.WriteFile(filepath.Join(home, "port"), fmt.Append(nil, ports[state]), 0o644))
			}
		}
		const kubectl = `kubectl() {
			if [ "$1" != exec ]; then echo reg-*; return; fi
			(cd "$2" && port=$(cat port) && HOSTNAME=127.0.0.1 bash -c "${8//7403/$port}")
		}; `
		cmd := exec.CommandContext(t.Context(), "bash", "-c", kubectl+rollFunctions(t)+`
			if can_spare_sealer reg-0; then echo -n goes; else printf %s "$waiting"; fi`, "roll.sh", "reg")
		cmd.Dir = dir
		if out, err := cmd.CombinedOutput(); err != nil || string(out) != c.want {
			t.Errorf("%s: got %q, %v, want %q", name, out, err, c.want)
		}
	}
}
