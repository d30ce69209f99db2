// Package neighbours lets the processes on one machine find each other, whatever their folders and host names are.
//
// Each holds a socket in Linux's abstract namespace, whose name describes it. Nobody connects to that. The kernel lists
// the names, and forgets one when its process ends. So two processes see each other exactly if they share a running
// kernel and a network stack, which no shared address or machine id shows. Containers, and other systems, see nobody.
package neighbours

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/shardroot/shardroot/internal/format/wire"
	"github.com/shardroot/shardroot/internal/sealer/placement"
)

const (
	prefix     = "@shardroot-1."
	socketList = "/proc/net/unix"
	// lookupTimeout bounds the one lookup of the process's own host.
	lookupTimeout = time.Second
)

// A digest stands for a text, since a socket's name has only 107 bytes.
type digest [6]byte

func digestOf(text string) digest {
	sum := sha256.Sum256([]byte(text))
	return digest(sum[:])
}

// A Neighbour is a running process of any registry.
type Neighbour struct {
	ID  wire.Peer
	Key wire.Hash
	// Machine is the same for all on one machine, but for trials, in which each loopback address plays one.
	Machine                digest
	Registry, Host, Domain digest
}

// Splits reports whether n and other are nodes of one registry that have given one machine two names and two failure domains.
func (n Neighbour) Splits(other Neighbour) bool {
	isNode := func(p wire.Peer) bool { return !p.IsSealer() && !p.IsArchive() }
	return isNode(n.ID) && isNode(other.ID) && n.Registry == other.Registry && n.Machine == other.Machine && n.Host != other.Host && n.Domain != other.Domain
}

// Describe returns a process as its neighbours would see it. registry is any text that only its registry has.
// It reports false for one that has no neighbours, since its host is unknown or is localhost.
func Describe(ctx context.Context, registry string, self wire.PeerInfo) (Neighbour, bool) {
	host := placement.LocationOf(self).Host
	machine, ok := machineOf(ctx, host)
	return Neighbour{self.ID, self.Key, machine, digestOf(registry), digestOf(placement.PlainHost(host)), digestOf(self.Domain)}, ok
}

func machineOf(ctx context.Context, host string) (digest, bool) {
	// Some systems give the machine's own name a loopback address.
	if own, err := os.Hostname(); err == nil && placement.SameHost(own, host) && own != "localhost" {
		return digest{}, true
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	addrs, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil || len(addrs) == 0 {
		return digest{}, false
	}
	if addr := addrs[0].Unmap(); playsAMachine(addr) {
		return digestOf(addr.String()), addr != netip.IPv6Loopback() && addr != netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	return digest{}, true
}

// playsAMachine reports whether an address is one of the loopback interface's, as those of a trial are.
func playsAMachine(addr netip.Addr) bool {
	if addr.IsLoopback() {
		return true
	}
	loopback, err := net.InterfaceByName("lo")
	if err != nil {
		return false
	}
	own, _ := loopback.Addrs() // Without them it has none.
	return slices.ContainsFunc(own, func(a net.Addr) bool {
		prefix, err := netip.ParsePrefix(a.String())
		return err == nil && prefix.Addr() == addr
	})
}

// Announce shows n to its neighbours, until the result is closed or the process ends.
func (n Neighbour) Announce() (io.Closer, error) {
	data, err := binary.Append(nil, binary.BigEndian, n)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(socketList); err != nil {
		return nil, err // Elsewhere the name would be that of a file.
	}
	return net.ListenPacket("unixgram", prefix+base64.RawURLEncoding.EncodeToString(data))
}

// Find returns the processes on this machine, which is known as host.
func Find(ctx context.Context, host string) []Neighbour {
	machine, ok := machineOf(ctx, host)
	if !ok {
		return nil
	}
	return Neighbour{Machine: machine}.Beside()
}

// Beside returns the processes on n's machine, n among them if it is announced.
func (n Neighbour) Beside() []Neighbour {
	list, _ := os.ReadFile(socketList) // Without it, nobody is announced.
	return parse(string(list), n.Machine)
}

func parse(list string, machine digest) (found []Neighbour) {
	for line := range strings.Lines(list) {
		_, name, _ := strings.Cut(strings.TrimSpace(line), " "+prefix)
		var n Neighbour
		if data, err := base64.RawURLEncoding.DecodeString(name); err == nil && len(data) == binary.Size(n) {
			if _, err := binary.Decode(data, binary.BigEndian, &n); err == nil && n.Machine == machine {
				found = append(found, n)
			}
		}
	}
	return found
}
