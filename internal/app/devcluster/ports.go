package devcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"syscall"
)

const (
	// Free ports are sought below those that kernels give to outgoing connections.
	// Browsers and fetch refuse the port 10080.
	minFreePort, maxFreePort = 10081, 20000
	maxPortTries             = 200
)

// reserved holds a UDP socket on the number of each port that FreePorts gave out.
// That leaves the TCP port usable, and keeps FreePorts in this and every other
// process away from it, even while the port's server is stopped.
var reserved struct {
	sync.Mutex
	sockets []*net.UDPConn
}

// FreePorts returns the first of count loopback ports in a row that are free, and
// that no other call is given while this process lives. If it finds none, using
// them reports which is busy.
func FreePorts(count int) (first int) {
	reserved.Lock()
	defer reserved.Unlock()
	for range maxPortTries {
		first = minFreePort + rand.N(maxFreePort-minFreePort)
		if checkPorts(first, count) == nil && reserve(first, count) {
			break
		}
	}
	return first
}

// reserve reserves all of the ports or none.
func reserve(first, count int) bool {
	var sockets []*net.UDPConn
	for port := first; port < first+count; port++ {
		socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.ParseIP(host), Port: port})
		if err != nil {
			for _, s := range sockets {
				s.Close()
			}
			return false
		}
		sockets = append(sockets, socket)
	}
	reserved.sockets = append(reserved.sockets, sockets...)
	return true
}

func checkPorts(first, count int) error {
	for port := first; port < first+count; port++ {
		if err := checkPort(port); err != nil {
			return fmt.Errorf("the cluster needs ports %d to %d, and %d is busy: %w", first, first+count-1, port, err)
		}
	}
	return nil
}

// checkPort binds a socket while no child is being started. A new child briefly
// holds a copy of every descriptor, which would keep the port busy.
func checkPort(port int) error {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	defer syscall.Close(socket)
	if err := syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return syscall.Bind(socket, &syscall.SockaddrInet4{Addr: netip.MustParseAddr(host).As4(), Port: port})
}
