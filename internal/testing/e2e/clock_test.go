package e2e

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/daemon"
	"github.com/shardroot/shardroot/internal/app/devcluster"
)

// The only sealer's clock is put ahead, so every node's is ten minutes slow.
func TestANodesClockDoesNotChangeTheAgeOfARoot(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers = 3, 1 })
	sealer := c.Sealers[0]
	await := func(name string, least, most float64) {
		t.Helper()
		Eventually(t, func() error {
			body, err := daemon.Probe(t.Context(), c.Nodes[0].URL+"/metrics")
			if err != nil {
				return err
			}
			line := regexp.MustCompile(`(?m)^shardroot_` + name + ` (.*)$`).FindSubmatch(body)
			if line == nil {
				return fmt.Errorf("there is no %s", name)
			}
			if value, _ := strconv.ParseFloat(string(line[1]), 64); value >= least && value <= most {
				return nil
			}
			return fmt.Errorf("got %s, want %v to %v", line[0], least, most)
		})
	}
	sealer.Kill()
	sealer.Command = append(sealer.Command, "--clock-offset=10m")
	Check(t, sealer.Start())
	await("clock_error_seconds", -610, -590)
	sealer.Kill()
	await("root_age_seconds", 1, 300)
}

func TestANodeTellsWhereTheRootsTimesSteppedBack(t *testing.T) {
	t.Parallel()
	c := Start(t, func(o *devcluster.Options) { o.Nodes, o.Sealers = 3, 1 })
	sealer := c.Sealers[0]
	sealer.Kill()
	sealer.Command = append(sealer.Command, "--clock-offset=-3m")
	Check(t, sealer.Start())
	Eventually(t, func() error {
		body, err := daemon.Probe(t.Context(), c.Nodes[0].URL+"/v1/steps-back")
		if err == nil && !regexp.MustCompile(`"epochs":\[\d+\]`).Match(body) {
			err = fmt.Errorf("got %s, want one epoch", body)
		}
		return err
	})
	config, err := client.LoadConfig(c.ConfigPath())
	Check(t, err)
	config.Front = c.Nodes[0].URL
	fronted, err := client.New(config, client.Options{})
	Check(t, err)
	defer fronted.Close()
	for _, reader := range []*client.Client{c.Client, fronted} {
		Eventually(t, func() error {
			want, err := reader.Root(t.Context())
			if err != nil {
				return err
			}
			if got, err := reader.RootAt(t.Context(), want.Time); err != nil || got.Epoch != want.Epoch {
				return fmt.Errorf("got %v and %w, want epoch %d", got, err, want.Epoch)
			}
			return nil
		})
	}
}
