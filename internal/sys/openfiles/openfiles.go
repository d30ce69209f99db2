// Package openfiles divides a process's file descriptors. Anyone may connect to
// its ports, and a log that cannot open its next file ends the process, so
// connections must never take them all.
package openfiles

import (
	"math"
	"syscall"
)

// Shares are the most files that each user of many may hold at once. Together
// they leave an eighth of the limit, or more, for logs, keys and listeners.
type Shares struct {
	// PublicPort and PublisherPort are connections to the HTTP and HTTPS ports.
	PublicPort, PublisherPort int
	// A connection to the peer port is one of the Handshakes until it is known to be
	// a node's or a visit. Those of sealers, and those that the process dials to its peers, are few.
	Handshakes, Nodes, Visits int
	// Forwards and Probes are connections to other nodes' HTTP ports, which any reader can cause.
	Forwards, Probes int
	// StoreFiles are those that the store keeps open for reading.
	StoreFiles int
}

// Node returns the shares of a process that is a node.
func Node() Shares { return nodeShares(limit()) }

// Of returns the shares of a process that is a sealer, or else a node.
func Of(sealer bool) Shares {
	if sealer {
		return sealerShares(limit())
	}
	return Node()
}

func nodeShares(files int) Shares {
	return Shares{
		PublicPort: min(files/4, 32768), PublisherPort: min(files/4, 32768),
		Handshakes: min(files/16, 4096), Nodes: files/8 - 1, Visits: 1,
		Forwards: min(files/64*3, 4096), Probes: min(files/64, 1024),
		StoreFiles: min(files/8, 16384),
	}
}

// sealerShares favours nodes, since each may hold two connections to one sealer.
func sealerShares(files int) Shares {
	return Shares{PublicPort: min(files/16, 4096), Handshakes: min(files/16, 4096), Nodes: files / 3 * 2, Visits: min(files/16, 1024)}
}

// limit returns how many files the process may have open. The Go runtime has
// raised that as far as it can.
func limit() int {
	const usualFiles, leastFiles = 1024, 16
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return usualFiles
	}
	return int(min(max(limit.Cur, leastFiles), math.MaxInt32))
}
