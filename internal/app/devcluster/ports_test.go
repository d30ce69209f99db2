package devcluster

import (
	"net"
	"strconv"
	"testing"
)

func TestNoPortIsGivenOutTwice(t *testing.T) {
	const calls, each = 50, 10
	given := map[int]bool{}
	for range calls {
		first := FreePorts(each)
		for port := first; port < first+each; port++ {
			if given[port] {
				t.Fatalf("port %d was given out twice", port)
			}
			given[port] = true
		}
	}
}

func TestAPortIsBusyOnlyWhileItHasAListener(t *testing.T) {
	first := FreePorts(2)
	l, err := net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(first+1)))
	if err != nil {
		t.Fatal(err)
	}
	if checkPorts(first, 2) == nil {
		t.Error("a port with a listener passed for free")
	}
	l.Close()
	if err := checkPorts(first, 2); err != nil {
		t.Error(err)
	}
}
