package main

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// A reading is a sealer's metrics by name, or nil if it did not answer.
type reading map[string]float64

func (r reading) leads() bool { return r["shardroot_sealer_leading"] == 1 }

func scrape(url string) reading {
	response, err := (&http.Client{Timeout: 5 * time.Second}).Get(url + httpwire.PathMetrics)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	r := reading{}
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			r[name] = value
		}
	}
	return r
}

func (d *driver) survey() (all []reading) {
	for _, folder := range d.folders {
		all = append(all, scrape(folder.Self.URL))
	}
	return all
}

// crowdSeconds returns the CPU time that the running crowds have used.
func (d *driver) crowdSeconds() (seconds float64) {
	for _, crowd := range d.crowds {
		if proc, err := procfs.NewProc(crowd.Process.Pid); err == nil {
			if stat, err := proc.Stat(); err == nil {
				seconds += stat.CPUTime()
			}
		}
	}
	return seconds
}

// keepProfile writes a sealer's profile of the next seconds to a file, unless the sealer ends meanwhile.
func keepProfile(port int, file string) {
	response, err := http.Get(fmt.Sprintf("http://127.0.0.1:%d/debug/pprof/profile?seconds=6", port))
	if err != nil {
		return
	}
	defer response.Body.Close()
	if data, err := io.ReadAll(response.Body); err == nil {
		_ = os.WriteFile(file, data, 0o600)
	}
}

// measure runs a step, waits for sealing to be whole, and prints the epochs and the sealers' costs.
func (d *driver) measure(name string, step func() error) error {
	before, crowdsBefore, began := d.survey(), d.crowdSeconds(), time.Now()
	if leader := slices.IndexFunc(before, reading.leads); leader >= 0 && *profiles != "" {
		go keepProfile(*profile+leader, filepath.Join(*profiles, name+".pb"))
	}
	err := step()
	took := time.Since(began)
	if err == nil {
		err = d.awaitWhole(time.Now())
	}
	after, seconds := d.survey(), time.Since(began).Seconds()

	fmt.Printf("%s: took %.1f s, whole after %.1f s, stand-ins %.1f cores\n",
		name, took.Seconds(), seconds, (d.crowdSeconds()-crowdsBefore)/seconds)
	d.printEpochs(began)
	for i, r := range after {
		if r == nil {
			continue
		}
		rate := func(metric string) float64 { return (r[metric] - before[i][metric]) / seconds }
		fmt.Printf("  leads %.0f, %.2f cores, MB/s %.1f in %.1f out, %.0f conns, %.0f MB\n",
			r["shardroot_sealer_leading"], rate("process_cpu_seconds_total"), rate("shardroot_peer_received_bytes_total")/1e6,
			rate("shardroot_peer_sent_bytes_total")/1e6, r["shardroot_peer_connections"], r["process_resident_memory_bytes"]/1e6)
	}
	return err
}

// printEpochs sums up the epochs since a time. Delays run from when a seal fell due to a notice.
func (d *driver) printEpochs(since time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	var gaps []float64
	var lastDelaysMs []int
	var cuts []string
	for i, e := range d.epochs {
		if e.SealedAt.Before(since) {
			continue
		}
		gap := e.SealedAt.Sub(d.epochs[max(0, i-1)].SealedAt).Seconds()
		slices.Sort(e.DelaysMs)
		n := len(e.DelaysMs)
		gaps, cuts, lastDelaysMs = append(gaps, gap), append(cuts, fmt.Sprintf("%.1fs:%d", e.SealedAt.Sub(since).Seconds(), e.Cuts)), append(lastDelaysMs, e.DelaysMs[n-1])
		if *verbose {
			fmt.Printf("  epoch %d: gap %.2f s, %d nodes, %d cuts, ms %d median %d last\n", e.Epoch, gap, n, e.Cuts, e.DelaysMs[n/2], e.DelaysMs[n-1])
		}
	}
	if len(gaps) > 0 {
		slices.Sort(lastDelaysMs)
		fmt.Printf("  first gap %.2f s, longest later %.2f s; last notice %d ms median, %d worst; cuts %v\n",
			gaps[0], slices.Max(append(gaps[1:], 0)), lastDelaysMs[len(gaps)/2], lastDelaysMs[len(gaps)-1], cuts)
	}
}
