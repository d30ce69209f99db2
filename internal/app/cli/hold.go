package cli

import (
	"context"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

// holdWait bounds the question that only explains a refusal.
const holdWait = 3 * time.Second

// adviceOnHold is empty unless the nodes keep epochs for some archive.
func adviceOnHold(archives []client.Archive) string {
	var names []string
	for _, archive := range archives {
		if archive.HoldsWindow {
			names = append(names, inline([]byte(archive.Name)))
		}
	}
	return httpwire.AdviceOnHold(names)
}

func describeHold(archives []client.Archive) string {
	if advice := adviceOnHold(archives); advice != "" {
		return "\nhold     " + advice
	}
	return ""
}

// explainLack returns what a hold may have to do with a refusal, or nothing.
func explainLack(ctx context.Context, c *client.Client, why client.Reason) string {
	if why != client.DiskFull && why != client.MemoryFull {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, holdWait)
	defer cancel()
	status, err := c.Status(ctx)
	if err != nil {
		return ""
	}
	return adviceOnHold(status.Archives)
}
