package devcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
)

const (
	// Free ports are sought below those that kernels give to outgoing connections.
	minFreePort, maxFreePort = 10000, 20000
	maxPortTries             = 50
)

// portsTried counts from a random start, so that clusters which one process
// starts together are not given the same ports.
var portsTried = sync.OnceValue(func() *atomic.Int64 {
	tried := new(atomic.Int64)
	tried.Store(rand.N[int64](maxFreePort - minFreePort))
	return tried
})

// FreePorts returns the first of count loopback ports in a row that are free
// just now. If it finds none, using them reports which is busy.
func FreePorts(count int) (first int) {
	for range maxPortTries {
		first = minFreePort + (int(portsTried().Add(int64(count)))-count)%(maxFreePort-minFreePort)
		if checkPorts(first, count) == nil {
			break
		}
	}
	return first
}

func checkPorts(first, count int) error {
	for port := first; port < first+count; port++ {
		l, err := net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(port)))
		if err != nil {
			return fmt.Errorf("the cluster needs ports %d to %d, and %d is busy: %w", first, first+count-1, port, err)
		}
		l.Close()
	}
	return nil
}
