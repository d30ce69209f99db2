package cli

import (
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/net/pki"
	"github.com/shardroot/shardroot/verify"
)

// maxNamesShown bounds the processes and shards that status names as down, for people.
const maxNamesShown = 20

func init() { register(groupOperate, statusCommand) }

func statusCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show the epoch, the root's age, and the health of nodes and shards",
		Long: "Show the epoch, the root's age, and the health of nodes and shards. The root is verified;\n" +
			"the rest is the leading sealer's view, and is not proven. While sealing is stopped, it says what\n" +
			"that waits for, and exits with 1.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := a.connect(client.Options{MaxRootAge: -1})
			if err != nil {
				return err
			}
			defer c.Close()
			// Nodes that have had no root since they started refuse this, and still pass on the leader's view.
			signed, err := c.Root(cmd.Context())
			if exit, ok := errors.AsType[*exitError](clientError(err)); err != nil && (!ok || exit.code != exitRefused) {
				return clientError(err)
			}
			status, err := c.Status(cmd.Context())
			if r, ok := errors.AsType[*client.Refusal](err); ok && strings.HasPrefix(r.Message, wire.SealingWaits) {
				return sealingWaits(r.Message, signed)
			} else if err != nil && signed == nil {
				// Any other refusal is about the request, and says nothing of the sealers.
				if r, ok := errors.AsType[*client.Refusal](err); ok && r.Code != string(httpwire.Unavailable) && r.Code != string(httpwire.Recovering) {
					return clientError(err)
				}
				return fmt.Errorf("no node gives a root, and no sealer reports the cluster's health: %w", err)
			} else if err != nil {
				return fmt.Errorf("the latest root is of epoch %d and %v old, but no sealer reports the cluster's health: %w", signed.Epoch, ageOf(signed), err)
			}
			object := struct {
				*client.Status
				Root        string `json:"root,omitempty"`
				RootAgeMs   *int64 `json:"root_age_ms,omitempty"`
				Fingerprint string `json:"key_fingerprint"`
			}{Status: status, Fingerprint: c.Verifier().Key().Fingerprint()}
			root := ", says the leader\nroot     no node gives one"
			if signed != nil {
				age := ageOf(signed)
				status.Epoch, object.Root, object.RootAgeMs = signed.Epoch, signed.Root.String(), new(age.Milliseconds())
				root = fmt.Sprintf(", sealed %v ago\nroot     %v", age, signed.Root)
			}
			return a.print(object, "epoch    %d%s\nkey      %s\nsealers  %s; %s leads\nnodes    %s\nrecords  %s\nshards   %s%s",
				status.Epoch, root, object.Fingerprint, describeProcesses(status.Sealers), inline([]byte(status.Leader)),
				describeProcesses(status.Nodes), describeRecords(status), describeShards(status),
				describeClosedPorts(status.Nodes)+describeRisks(status.AtRisk)+a.describeDown(status.Down)+describePins(status.Pins)+describeArchives(status.Archives)+describeHold(status.Archives)+a.describeTrust(status))
		},
	}
}

// sealingWaits returns the one line that status has to say while sealing is stopped. signed may be nil.
func sealingWaits(line string, signed *verify.SignedRoot) error {
	if line = inline([]byte(line)); signed == nil {
		return errors.New(line)
	}
	return fmt.Errorf("%s; the latest root is of epoch %d and %v old", line, signed.Epoch, ageOf(signed))
}

func ageOf(root *verify.SignedRoot) time.Duration {
	return time.Since(root.Time).Round(time.Millisecond)
}

func describeProcesses(all []client.Process) string {
	names := map[string][]string{} // by what is wrong
	for _, p := range all {
		if !p.Up {
			p.Trouble = "down"
		}
		if p.Trouble != "" {
			names[p.Trouble] = append(names[p.Trouble], p.Name)
		}
	}
	text := fmt.Sprintf("%d of %d up", len(all)-len(names["down"]), len(all))
	for _, trouble := range slices.Sorted(maps.Keys(names)) {
		list := names[trouble]
		if len(list) > maxNamesShown {
			list = append(list[:maxNamesShown], "...")
		}
		text += " (" + inline([]byte(trouble+": "+strings.Join(list, ", "))) + ")"
	}
	return text
}

// describeClosedPorts gives a line for each set of ports that some nodes keep closed.
func describeClosedPorts(nodes []client.Process) string {
	counts := map[string]int{}
	for _, p := range nodes {
		cause := "which a firewall may keep from the sealers alone, so nothing is held against them"
		if p.Trouble == "unreachable" {
			cause = "so they get no shard: open or forward those ports"
		}
		if len(p.ClosedPorts) > 0 {
			counts[fmt.Sprintf("(%s), %s", strings.Join(p.ClosedPorts, ", "), cause)]++
		}
	}
	var text strings.Builder
	for _, line := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&text, "\nports    the leader cannot dial some ports of %s %s", count(counts[line], "node"), inline([]byte(line)))
	}
	return text.String()
}

func describeRecords(s *client.Status) string {
	if s.ShardsUncounted == 0 {
		return fmt.Sprint(s.Records)
	}
	return fmt.Sprintf("at least %d; no replica has reported the size of %s", s.Records, count(s.ShardsUncounted, "shard"))
}

// describeDown gives a line for each range of keys that takes no writes.
func (a *app) describeDown(down []client.DownShard) string {
	var text strings.Builder
	for i, s := range down {
		if i == maxNamesShown {
			text.WriteString("\ndown     ... and more; see --json")
			break
		}
		lo, _ := hex.DecodeString(s.LoHex) // None of a status is proven, so a bad bound is just one more lie.
		hi, _ := hex.DecodeString(s.HiHex)
		from := "the start"
		if len(lo) > 0 {
			from = a.showKey(lo)
		}
		fmt.Fprintf(&text, "\ndown     shard %d, from %s up to %s: %d healthy of %s",
			s.Shard, from, a.showBound(hi), s.Healthy, inline([]byte(strings.Join(s.Members, ", "))))
	}
	return text.String()
}

// describePins gives a line for each pinned epoch that lacks a copy.
func describePins(pins []client.PinStatus) string {
	var text strings.Builder
	for _, p := range pins {
		if p.ShardsUnderReplicated > 0 {
			fmt.Fprintf(&text, "\npin      epoch %d lacks a copy of %s", p.Epoch, count(p.ShardsUnderReplicated, "shard"))
		}
		if p.ShardsWithoutCopy > 0 {
			fmt.Fprintf(&text, ", and no node that is up can prove %d of them", p.ShardsWithoutCopy)
		}
	}
	return text.String()
}

// describeTrust gives a line for each faulty node and kept prefix, and for each credential that trusts the primaries.
func (a *app) describeTrust(s *client.Status) string {
	var text strings.Builder
	for _, f := range s.Faulty {
		fmt.Fprintf(&text, "\nfaulty   %s sent a bad batch of shard %d after epoch %d, say both %s; it no longer leads",
			inline([]byte(f.Name)), f.Shard, f.Epoch, inline([]byte(strings.Join(f.Accusers, " and "))))
	}
	for _, h := range s.History {
		if prefix := a.showKey([]byte(h.Prefix)); h.Closed {
			fmt.Fprintf(&text, "\nclosed   %s takes no writes until keep-history or restore ends; if it was cut short, run it again", prefix)
		} else {
			fmt.Fprintf(&text, "\nhistory  of %s is kept since epoch %d", prefix, h.From)
		}
	}
	for _, u := range s.Unsigned {
		id := pki.Identity{CreateOnly: u.CreateOnly}
		for _, prefix := range u.PrefixesHex {
			bytes, _ := hex.DecodeString(prefix)
			id.Prefixes = append(id.Prefixes, bytes)
		}
		fmt.Fprintf(&text, "\nunsigned publisher %s, so every primary is trusted with %s", inline([]byte(u.Name)), a.describeRights(id))
	}
	return text.String()
}

func describeShards(s *client.Status) string {
	text := fmt.Sprintf("%d: %d lack a replica, %d a quorum, %d a primary", s.Shards, s.ShardsUnderReplicated, s.ShardsWithoutQuorum, s.ShardsWithoutPrimary)
	switch {
	case s.AbsorbedShards > 0:
		return text + fmt.Sprintf("; %d numbers spare for splits, and %d held by the window or a pin", s.SpareShards, s.AbsorbedShards)
	case s.SpareShards > 0:
		return text + fmt.Sprintf("; %d numbers spare for splits", s.SpareShards)
	}
	text += "\n         no shard number is left for splits, so full shards grow their pages"
	if !s.Merges {
		text += "; allow-merges frees those of emptied shards"
	}
	return text
}
