package main

import (
	"bufio"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardroot/shardroot/internal/httpwire"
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

// measure runs a step, waits for sealing to be whole, and prints the epochs and the sealers' costs.
func (d *driver) measure(name string, step func() error) error {
	before, began := d.survey(), time.Now()
	err := step()
	took := time.Since(began)
	if err == nil {
		err = d.awaitWhole(time.Now())
	}
	after, seconds := d.survey(), time.Since(began).Seconds()

	fmt.Printf("\n%s: the step took %.1f s\n", name, took.Seconds())
	fmt.Println("  epoch    at s   gap s   nodes    cuts   ms from proposal to notices: median, p99, last")
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, e := range d.epochs {
		if e.SealedAt.Before(began) {
			continue
		}
		slices.Sort(e.DelaysMs)
		n := len(e.DelaysMs)
		fmt.Printf("%7d %7.2f %7.2f %7d %7d %7d %7d %7d\n", e.Epoch, e.SealedAt.Sub(began).Seconds(),
			e.SealedAt.Sub(d.epochs[max(0, i-1)].SealedAt).Seconds(), n, e.Cuts, e.DelaysMs[n/2], e.DelaysMs[n*99/100], e.DelaysMs[n-1])
	}
	for i, r := range after {
		if r == nil {
			continue
		}
		rate := func(metric string) float64 { return (r[metric] - before[i][metric]) / seconds }
		fmt.Printf("  %v: leads %-5v %.2f cores, %.1f MB/s in, %.1f MB/s out, %.0f connections, %.0f MB resident\n",
			d.folders[i].Self.ID, r.leads(), rate("process_cpu_seconds_total"), rate("shardroot_peer_received_bytes_total")/1e6,
			rate("shardroot_peer_sent_bytes_total")/1e6, r["shardroot_peer_connections"], r["process_resident_memory_bytes"]/1e6)
	}
	return err
}
