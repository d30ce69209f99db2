package daemon

import (
	"github.com/shardroot/shardroot/internal/node/api"
	"github.com/shardroot/shardroot/internal/sys/memory"
)

// This file opens the claims that every process has. A node's others are in node/space.

const (
	// Larger inboxes and replies would only wait for longer.
	maxInboxBytes, maxReplyBytes = 64 << 20, 128 << 20
	// noticedShardBytes is about what a shard of a notice takes once decoded.
	noticedShardBytes = 1536
)

type claims struct {
	account *memory.Account
	// The ports' are for their connections. Strangers are on the peer port.
	readPort, writePort, strangers *memory.Claim
	// Large replies are charged to replies until their connections are.
	replies                    *memory.Claim
	inbox, crowdInbox, notices *memory.Claim
}

// openAccount returns the claims on a new account. Their least sizes fit together in the room that
// is kept for garbage, so that a process which is short of memory can still give each its own.
func (r Resources) openAccount() claims {
	a, all := memory.NewAccount(r.liveBytes()), r.MemoryBytes
	inboxBytes, replyBytes := min(all/32, maxInboxBytes), min(all/16, maxReplyBytes)
	return claims{
		account:    a,
		readPort:   a.Open("read_port", all/24, all/8),
		writePort:  a.Open("write_port", all/24, all/8),
		strangers:  a.Open("peer_port", all/128, all/16),
		replies:    a.Open("replies", replyBytes/4, replyBytes),
		inbox:      a.Open("inbox", inboxBytes/4, inboxBytes),
		crowdInbox: a.Open("crowd_inbox", inboxBytes/4, inboxBytes),
		notices:    a.Open("notices", 0, all/8),
	}
}

func (c claims) metrics() []api.Metric {
	all := []api.Metric{{Name: "memory_free_bytes", Help: "Memory that the load may still take. Below zero, it gives way.", Value: float64(c.account.FreeBytes())}}
	for _, claim := range c.account.Claims() {
		all = append(all, api.Metric{
			Name: "memory_claimed_bytes", Help: "Memory that each use has been charged.", Labels: map[string]string{"use": claim.Name}, Value: float64(claim.Held()),
		})
	}
	return all
}
