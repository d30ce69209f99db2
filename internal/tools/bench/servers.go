package bench

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/net/dial"
)

const (
	statsAtOnce  = 128
	statsTimeout = 5 * time.Second
	// To ask more than maxSurveyed nodes would put off the run, and be a load of its own.
	maxSurveyed = 4096
)

// servers holds the statistics of each node and sealer that answered, by name.
type servers map[string]*httpwire.Stats

func (r *runner) survey(ctx context.Context) (servers, error) {
	if r.options.SkipSurvey {
		return servers{}, nil
	}
	layout, err := r.client.Layout(ctx)
	if err != nil {
		return nil, err
	} else if len(layout.Nodes) > maxSurveyed {
		return servers{}, nil
	}
	var (
		mu    sync.Mutex
		all   = servers{}
		group errgroup.Group
		web   = &http.Client{Timeout: statsTimeout, Transport: &http.Transport{DialContext: (&dial.Dialer{Timeout: statsTimeout}).DialContext, DisableKeepAlives: true}}
	)
	group.SetLimit(statsAtOnce)
	for _, p := range slices.Concat(layout.Nodes, layout.Sealers) {
		group.Go(func() error {
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.URL+httpwire.PathStats, nil)
			if err != nil {
				return err
			}
			// A process may be down, since benchmarks run through faults too.
			if response, err := web.Do(request); err == nil {
				defer func() { _ = response.Body.Close() }()
				if stats := new(httpwire.Stats); json.NewDecoder(response.Body).Decode(stats) == nil {
					mu.Lock()
					defer mu.Unlock()
					all[p.Name] = stats
				}
			}
			return nil
		})
	}
	return all, group.Wait()
}

// cpuSince returns the CPU seconds spent since an earlier survey, and how many
// processes stopped or restarted meanwhile, whose time is partly missing.
func (s servers) cpuSince(earlier servers) (seconds float64, lost int) {
	for name, before := range earlier {
		if now := s[name]; now == nil || now.CPUSeconds < before.CPUSeconds {
			lost++
		} else {
			seconds -= before.CPUSeconds
		}
	}
	for _, now := range s {
		seconds += now.CPUSeconds
	}
	return seconds, lost
}

func (s servers) medianSlotsUsed() uint32 {
	byShard := map[uint32]uint32{}
	for _, stats := range s {
		for _, r := range stats.Replicas {
			byShard[r.Shard] = max(byShard[r.Shard], r.SlotsUsed)
		}
	}
	used := make([]uint32, 0, len(byShard))
	for _, n := range byShard {
		used = append(used, n)
	}
	if slices.Sort(used); len(used) == 0 {
		return 0
	}
	return used[len(used)/2]
}

func (s servers) memoryBytes() (total uint64) {
	for _, stats := range s {
		total += stats.MemoryBytes
	}
	return total
}
