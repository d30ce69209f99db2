package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/shardroot/shardroot/client"
)

// riskWords put the risks and the states of repair in a status into words.
var riskWords = map[string]string{
	"no_copy":      "no healthy copy",
	"last_copy":    "one copy left",
	"two_copies":   "two copies",
	"three_copies": "three copies, one a learner's",

	"grace":      "waiting up to 30 s for a restart",
	"recovering": "a member is recovering its own",
	"copying":    "being copied",
	"standby":    "waiting for the member to return, or to be given up",
	"outage":     "waiting for an outage to end",
	"bandwidth":  "waiting for other copies to end",
	"no_node":    "waiting for a node in another failure domain",
	"no_room":    "waiting for a node with the disk and memory",
	"no_source":  "waiting for a holder to return",
}

// describeRisks gives a line for each risk and state of repair that some shard has.
func describeRisks(all []client.ShardsAtRisk) string {
	words := func(name string) string { return cmp.Or(riskWords[name], inline([]byte(name))) }
	var text strings.Builder
	for _, r := range all {
		fmt.Fprintf(&text, "\nrisk     %s with %s: %s", count(r.Shards, "shard"), words(r.Risk), words(r.Repair))
	}
	return text.String()
}
