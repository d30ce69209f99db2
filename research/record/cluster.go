package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A proc is one node or sealer, in a network namespace of its own. Like `shardroot serve`, its keeper starts it again when it ends.
// This program's own namespace is the router between them, and is where the clients are.
type proc struct {
	Name, Role, IP, URL, WriteURL, Log, Dir, Data string
	space                                         string
	copies                                        []string

	mu     sync.Mutex
	cmd    *exec.Cmd
	ended  chan struct{}
	wanted bool
}

func sh(format string, args ...any) {
	if out, err := exec.Command("sh", "-ec", fmt.Sprintf(format, args...)).CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%s: %v: %s", fmt.Sprintf(format, args...), err, out))
	}
}

// isolate runs this program again in network and mount namespaces of its own, which end with it.
func isolate() {
	if os.Getenv("RECORD_ISOLATED") == "" {
		self, _ := os.Executable()
		unshare, err := exec.LookPath("unshare")
		must(err)
		must(syscall.Exec(unshare, append([]string{"unshare", "-n", "-m", self}, os.Args[1:]...), append(os.Environ(), "RECORD_ISOLATED=1")))
	}
	sh(`mount -t tmpfs run /run; ip link set lo up; sysctl -qw net.ipv4.ip_forward=1
		nft add table ip f; for h in forward input output; do nft add chain ip f $h "{type filter hook $h priority 0;}"; done`)
}

func (r *run) create(flags []string) {
	csv := "host,nodes,sealers\n"
	for i := range *nodeCount + *sealerCount + *archiveCount {
		p := &proc{Role: "node", Name: fmt.Sprint("node-", i+1), IP: fmt.Sprintf("10.200.%d.2", i+1)}
		if i < *nodeCount {
			csv, r.nodes = csv+p.IP+",1,0\n", append(r.nodes, p)
		} else if n := i - *nodeCount - *sealerCount; n >= 0 {
			p.Role, p.Name = "archive", fmt.Sprint("archive-", n+1)
			r.archives = append(r.archives, p)
		} else {
			p.Role, p.Name = "sealer", fmt.Sprint("sealer-", i+1-*nodeCount)
			csv, r.sealers = csv+p.IP+",0,1\n", append(r.sealers, p)
		}
		p.space = p.Name
		p.URL, p.WriteURL = fmt.Sprintf("http://%s:%d", p.IP, *port), fmt.Sprintf("https://%s:%d", p.IP, *port+1)
		p.Dir, p.Log = filepath.Join(r.dir, "reg/machines", p.IP, p.Name), filepath.Join(r.dir, p.Name+".log")
		p.Data = filepath.Join(p.Dir, "data")
		if p.Role != "archive" {
			r.procs = append(r.procs, p)
		}
		sh(`d=%s; n=record-$d; i=%d; ip netns add $n; ip link add name $d type veth peer name eth0 netns $n; ip addr add 10.200.$i.1/24 dev $d; ip link set dev $d up
			ip -n $n addr add 10.200.$i.2/24 dev eth0; ip -n $n link set eth0 up; ip -n $n link set lo up; ip -n $n route add default via 10.200.$i.1`, p.Name, i+1)
	}
	must(os.MkdirAll(r.dir, 0o700))
	must(os.WriteFile(filepath.Join(r.dir, "machines.csv"), []byte(csv), 0o600))
	sh("%s init --dir %s/reg --machines %[2]s/machines.csv --port %d %s", *bin, r.dir, *port, strings.Join(flags, " "))
	for _, p := range r.procs {
		r.ownDisk(p)
	}
}

func (r *run) operate(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	out, err := exec.CommandContext(ctx, *bin, append([]string{"--config", filepath.Join(r.dir, "reg/client.json")}, args...)...).CombinedOutput()
	if err != nil {
		fmt.Printf("    %v: %v %.200s\n", args, err, out)
	}
	return string(out), err
}

func (r *run) start(ps ...*proc) {
	for _, p := range ps {
		p.mu.Lock()
		if p.wanted = true; p.cmd == nil {
			r.launch(p)
		}
		p.mu.Unlock()
	}
}

func (r *run) launch(p *proc) {
	log, err := os.OpenFile(p.Log, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	must(err)
	defer log.Close()
	cmd, ended := exec.Command("nsenter", "--net=/run/netns/record-"+p.space, *bin, p.Role, "--dir", p.Dir, "--memory", *memory, "--cores", "2"), make(chan struct{})
	if *serverCPUs != "" {
		cmd = exec.Command("taskset", append([]string{"-c", *serverCPUs}, cmd.Args[:len(cmd.Args)-2]...)...)
	}
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	starter <- func() { started <- cmd.Start() }
	must(<-started)
	p.cmd, p.ended = cmd, ended
	go func() {
		err := cmd.Wait()
		p.mu.Lock()
		p.cmd = nil
		if p.wanted || cmd.ProcessState.ExitCode() == 2 {
			text, _ := os.ReadFile(p.Log)
			lines := strings.Split(strings.TrimSpace(string(text)), "\n")
			last := lines[len(lines)-1]
			if i := strings.LastIndex(string(text), "\npanic: "); i >= 0 {
				last = string(text[i:])
			}
			r.problem("crash", "%s ended unbidden (%v): %.600s", p.Name, err, last)
		}
		p.mu.Unlock()
		close(ended)
		time.Sleep(time.Second)
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.wanted && p.cmd == nil {
			r.launch(p)
		}
	}()
}

// starter is served by one thread that never ends, so that the children die only with this program.
var starter = make(chan func())

func kill(ps ...*proc) { end(syscall.SIGKILL, ps...) }

func end(s syscall.Signal, ps ...*proc) {
	var waits []chan struct{}
	for _, p := range ps {
		p.mu.Lock()
		if p.wanted = false; p.cmd != nil {
			_ = p.cmd.Process.Signal(s)
			_ = p.cmd.Process.Signal(syscall.SIGCONT)
			waits = append(waits, p.ended)
		}
		p.mu.Unlock()
	}
	for _, w := range waits {
		<-w
	}
}

func send(s syscall.Signal, ps ...*proc) {
	for _, p := range ps {
		p.mu.Lock()
		if p.cmd != nil {
			_ = p.cmd.Process.Signal(s)
		}
		p.mu.Unlock()
	}
}

// block adds firewall rules, each of which begins with its chain, and returns what takes them away.
func block(rules ...string) (heal func()) {
	name := fmt.Sprint("t", rand.Uint32())
	text := "add table ip " + name + "\n"
	for _, h := range []string{"forward", "input", "output"} {
		text += fmt.Sprintf("add chain ip %s %s {type filter hook %[2]s priority 0;}\n", name, h)
	}
	for _, rule := range rules {
		text += "add rule ip " + name + " " + rule + "\n"
	}
	sh("nft -f - <<'END'\n%sEND", text)
	return func() { sh("nft delete table ip %s", name) }
}

func ips(ps ...*proc) string {
	var all []string
	for _, p := range ps {
		all = append(all, p.IP)
	}
	return "{" + strings.Join(all, ",") + "}"
}

var web = &http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// unready names what is not whole, or returns "".
func (r *run) unready() string {
	for _, p := range r.procs {
		resp, err := web.Get(p.URL + "/readyz")
		if err != nil {
			return p.Name + " does not answer"
		}
		why, _ := bufio.NewReader(resp.Body).ReadString('\n')
		if resp.Body.Close(); resp.StatusCode != http.StatusOK {
			return p.Name + ": " + strings.TrimSpace(why)
		}
	}
	if s, err := r.clients[0].Status(r.load); err != nil {
		return fmt.Sprint("status: ", err)
	} else if s.ShardsUnderReplicated+s.ShardsWithoutPrimary > 0 {
		s.Nodes, s.Sealers = nil, nil
		text, _ := json.Marshal(s)
		return string(text)
	} else if len(s.Faulty) > 0 {
		r.problem("honest_called_faulty", "%+v", s.Faulty)
	}
	return ""
}

func (r *run) keepCopies() {
	t := r.now()
	for _, p := range r.procs {
		if *disks {
			r.keepCopy(p)
		}
	}
	r.add(event{Kind: "round", T0: t, Reason: "copy"})
}

// keepCopy copies a paused process's disk, and keeps the first copy and the newest.
func (r *run) keepCopy(p *proc) {
	to := filepath.Join(r.dir, fmt.Sprintf("copy-%s-%d", p.Name, min(len(p.copies), 1)))
	_ = os.RemoveAll(to + ".new")
	send(syscall.SIGSTOP, p)
	time.Sleep(20 * time.Millisecond)
	err := exec.Command("cp", "-a", p.Data, to+".new").Run()
	if send(syscall.SIGCONT, p); err == nil {
		_ = os.RemoveAll(to)
		must(os.Rename(to+".new", to))
		if len(p.copies) < 2 {
			p.copies = append(p.copies, to)
		}
	}
}

func wipe(p *proc) {
	must(os.RemoveAll(p.Data))
	must(os.Mkdir(p.Data, 0o700))
	sh("sync -f %s", p.Data)
}

func restore(rng *rand.Rand, p *proc) {
	must(os.RemoveAll(p.Data))
	must(exec.Command("cp", "-a", p.copies[rng.IntN(len(p.copies))], p.Data).Run())
	sh("sync -f %s", p.Data)
}

// noteStalls records when the machine's own disk or processors held everything up. That explains a late answer, and excuses none.
func (r *run) noteStalls() {
	f, err := os.Create(filepath.Join(r.dir, "probe"))
	must(err)
	defer f.Close()
	for t := r.now(); sleep(r.load, 200*time.Millisecond); t = r.now() {
		must(second(f.Write(make([]byte, 4096))))
		if must(f.Sync()); r.now()-t > 0.7 {
			r.add(event{Kind: "stall", T0: t})
		}
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
