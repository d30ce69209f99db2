package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

const (
	members      = 3
	startTimeout = 30 * time.Second
	pollInterval = 200 * time.Millisecond
)

// anyCertificate suits members that sign their own, on the loopback address.
var anyCertificate = &tls.Config{InsecureSkipVerify: true}

// A cluster is the running members, and a client of their leader.
type cluster struct {
	dir       string
	processes []*exec.Cmd
	leader    *clientv3.Client
	version   string
}

func start(ctx context.Context, binary, parent string, port int, window time.Duration) (_ *cluster, err error) {
	c := new(cluster)
	if c.dir, err = os.MkdirTemp(parent, "etcd"); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			c.stop()
		}
	}()
	url := func(n int) string { return fmt.Sprintf("https://127.0.0.1:%d", port+n) }
	// Names that no other cluster has keep the load off a stranger on these ports.
	name := func(i int) string { return fmt.Sprint(filepath.Base(c.dir), "-", i) }
	var peers, endpoints []string
	for i := range members {
		peers, endpoints = append(peers, name(i)+"="+url(members+i)), append(endpoints, url(i))
	}
	for i := range members {
		p := exec.Command(binary, "--name", name(i), "--data-dir", filepath.Join(c.dir, name(i)),
			"--listen-client-urls", url(i), "--advertise-client-urls", url(i),
			"--listen-peer-urls", url(members+i), "--initial-advertise-peer-urls", url(members+i),
			"--initial-cluster", strings.Join(peers, ","), "--quota-backend-bytes", "8589934592",
			"--auto-tls", "--peer-auto-tls", "--auto-compaction-retention", window.String(),
			// A long election timeout keeps one leader on a busy machine.
			"--election-timeout", "5000", "--logger", "zap", "--log-level", "fatal")
		p.Stderr = os.Stderr
		if err := p.Start(); err != nil {
			return nil, err
		}
		c.processes = append(c.processes, p)
	}
	if c.leader, err = clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: anyCertificate, Logger: zap.NewNop()}); err != nil {
		return nil, err
	}
	return c, c.awaitLeader(ctx, endpoints)
}

// awaitLeader points c.leader at the leader alone.
func (c *cluster) awaitLeader(ctx context.Context, endpoints []string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		for _, endpoint := range endpoints {
			status, err := c.leader.Status(ctx, endpoint)
			if err != nil || status.Leader != status.Header.MemberId {
				continue
			}
			c.leader.SetEndpoints(endpoint)
			list, err := c.leader.MemberList(ctx)
			if err != nil {
				return err
			}
			for _, m := range list.Members {
				if m.ID == status.Leader && strings.HasPrefix(m.Name, filepath.Base(c.dir)) {
					c.version = status.Version
					return nil
				}
			}
		}
	}
	return fmt.Errorf("no leader of this run's cluster at %v; are the ports free? %w", endpoints, ctx.Err())
}

// cpuSeconds returns the user and system time of all members so far.
func (c *cluster) cpuSeconds() (total float64, err error) {
	for _, p := range c.processes {
		proc, err := procfs.NewProc(p.Process.Pid)
		if err != nil {
			return 0, err
		}
		stat, err := proc.Stat()
		if err != nil {
			return 0, err
		}
		if stat.State == "Z" {
			return 0, fmt.Errorf("the member with process id %d has died", p.Process.Pid)
		}
		total += stat.CPUTime()
	}
	return total, nil
}

func (c *cluster) stop() {
	if c.leader != nil {
		_ = c.leader.Close()
	}
	for _, p := range c.processes {
		_ = p.Process.Kill()
		_ = p.Wait()
	}
	_ = os.RemoveAll(c.dir)
}
