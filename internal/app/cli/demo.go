package cli

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
	"github.com/shardroot/shardroot/verify"
)

func init() { register(groupStart, demoCommand) }

const (
	demoPackages = 2000
	demoVersions = 5
	// demoTimeout only turns a hang into an error.
	demoTimeout = 3 * time.Minute
)

func demoCommand(a *app) *cobra.Command {
	var port int
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Start a cluster, prove some claims, try a forgery, kill a node, and stop",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(cmd.Context(), demoTimeout)
			defer cancel()
			dir, err := os.MkdirTemp("", "shardroot-demo-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(dir)
			return (&demo{app: a, started: time.Now()}).run(ctx, dir, port)
		},
	}
	cmd.Flags().IntVar(&port, "port", 0, "the first port (default any free ones)")
	return cmd
}

// A demo tells a story on a real cluster, and fails if any claim in it is untrue.
type demo struct {
	*app
	started time.Time
	cluster *devcluster.Cluster
	client  *client.Client
	record  *client.Answer // the one that is proven, then forged, and whose primary is killed
}

func demoKey(pkg, version int) []byte { return fmt.Appendf(nil, "pkg/lib%04d/1.%d.0", pkg, version) }

func demoValue(key []byte) []byte { return fmt.Appendf(nil, "sha256:%x", sha256.Sum256(key)) }

func (d *demo) run(ctx context.Context, dir string, port int) (err error) {
	var writes []client.Write
	spec := registry.DefaultSpec()
	for i := range demoPackages * demoVersions {
		key := demoKey(i/demoVersions, i%demoVersions)
		writes, spec.Sample = append(writes, client.Write{Key: key, Value: demoValue(key)}), append(spec.Sample, key)
	}
	options := devcluster.Options{Dir: dir, Port: port, Spec: spec, Nodes: devcluster.DefaultNodes, Sealers: devcluster.DefaultSealers}
	d.say("start", "Starting %d nodes and %d sealers as separate processes: %d shards, each on 3 nodes.", options.Nodes, options.Sealers, spec.Shards)
	if d.cluster, err = d.startCluster(ctx, options); err != nil {
		return err
	}
	defer d.cluster.Close()
	if d.client, err = client.Open(d.cluster.ConfigPath()); err != nil {
		return err
	}
	defer d.client.Close()

	epoch, err := d.seal(ctx, writes...)
	if err != nil {
		return err
	}
	root, err := d.client.Root(ctx, client.AtEpoch(epoch))
	if err != nil {
		return err
	}
	d.say("load", "Wrote %d records. The root of epoch %d commits to them all:\n        %v", len(writes), epoch, root.Root)
	for _, step := range []func(context.Context) error{d.proveRecord, d.proveAbsence, d.proveRange, d.forge, d.killNode} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	d.say("done", "Stopping. For a cluster that stays up, run 'shardroot dev'.")
	return nil
}

func (d *demo) say(step, format string, args ...any) {
	seconds, text := time.Since(d.started).Seconds(), fmt.Sprintf(format, args...)
	_ = d.print(map[string]any{"step": step, "seconds": seconds, "text": text}, "%5.1fs  %s", seconds, text) // The exit code still tells how it went.
}

// seal returns the epoch by which all the writes were sealed.
func (d *demo) seal(ctx context.Context, writes ...client.Write) (epoch uint64, err error) {
	results, err := d.client.Write(ctx, writes...)
	for i, r := range results {
		if r.Outcome != client.Sealed {
			return 0, fmt.Errorf("the write of %s ended as %v (%s)", writes[i].Key, r.Outcome, r.Reason)
		}
		epoch = max(epoch, r.Epoch)
	}
	return epoch, err
}

// expect proves that key has the value that the demo gives it.
func (d *demo) expect(ctx context.Context, key []byte) (*client.Answer, error) {
	answer, err := d.client.Get(ctx, key)
	if err == nil && !bytes.Equal(answer.Value, demoValue(key)) {
		err = fmt.Errorf("%s is %q, which is not what was written", key, answer.Value)
	}
	return answer, err
}

func (d *demo) proveRecord(ctx context.Context) (err error) {
	if d.record, err = d.expect(ctx, demoKey(1234, 2)); err != nil {
		return err
	}
	r, start := d.record, time.Now()
	if err := d.client.Verifier().CheckRecord(r.Root, r.Key, r.Value, r.Proof); err != nil {
		return err
	}
	d.say("record", "Record:  %s = %.23s... A proof of %d bytes, checked against the root in %.1f ms.",
		r.Key, r.Value, len(r.Proof), time.Since(start).Seconds()*1000)
	return nil
}

func (d *demo) proveAbsence(ctx context.Context) error {
	answer, err := d.client.Get(ctx, demoKey(1234, demoVersions))
	if err != nil {
		return err
	} else if answer.Present {
		return fmt.Errorf("%s has a record, though none was written", answer.Key)
	}
	d.say("absence", "Absence: %s has no record. A proof of %d bytes.", answer.Key, len(answer.Proof))
	return nil
}

func (d *demo) proveRange(ctx context.Context) error {
	const prefix, want = "pkg/lib12", 100 * demoVersions
	records, proofBytes := 0, 0
	for segment, err := range d.client.Range(ctx, verify.Prefix([]byte(prefix))) {
		if err != nil {
			return err
		}
		records, proofBytes = records+len(segment.Records), proofBytes+len(segment.Proof)
	}
	if records != want {
		return fmt.Errorf("%d records start with %s, though %d were written", records, prefix, want)
	}
	d.say("range", "Range:   exactly %d records start with %s, and none is left out. %d bytes with their values.", records, prefix, proofBytes)
	return nil
}

func (d *demo) forge(context.Context) error {
	r := d.record
	forged := bytes.Replace(r.Proof, r.Value, demoValue([]byte("malware")), 1)
	_, err := d.client.Verifier().CheckKey(r.Root, r.Key, forged)
	if !errors.Is(err, verify.ErrInvalid) {
		return errors.Join(errors.New("a forged proof was not rejected"), err)
	}
	d.say("forgery", "Forgery: the same proof with another value in it is rejected (%v).", err)
	return nil
}

func (d *demo) killNode(ctx context.Context) error {
	layout, err := d.client.Layout(ctx)
	if err != nil {
		return err
	}
	shard := slices.IndexFunc(layout.Shards, func(s client.Placement) bool { return s.Number == d.record.Shard.Number })
	victim := slices.IndexFunc(d.cluster.Nodes, func(p *devcluster.Process) bool {
		return shard >= 0 && p.URL == layout.Shards[shard].Holders[0]
	})
	if victim < 0 {
		return fmt.Errorf("the shard map names no holder of %s", d.record.Key)
	}
	d.cluster.Nodes[victim].Kill()
	d.say("kill", "Killed %s, the primary of that record's shard, with SIGKILL.", d.cluster.Nodes[victim].Name)
	if _, err := d.expect(ctx, d.record.Key); err != nil {
		return err
	}
	d.say("survive", "Another replica still proves %s.", d.record.Key)

	key := append(slices.Clone(d.record.Key), "-fixed"...)
	epoch, err := d.seal(ctx, client.Write{Key: key, Value: demoValue(key)})
	if err != nil {
		return err
	}
	if _, err := d.expect(ctx, key); err != nil {
		return err
	}
	d.say("failover", "The shard has a new primary: %s is sealed in epoch %d, and proven.", key, epoch)
	return nil
}
