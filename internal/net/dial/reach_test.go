package dial_test

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/shardroot/shardroot/internal/net/dial"
)

// dialled returns the addresses that get past a reach. No socket is opened.
func dialled(t *testing.T, r *dial.Reach, resolver *net.Resolver, address string) (addresses []string) {
	var mu sync.Mutex
	_, _ = dial.Through(t.Context(), resolver, dial.Guard(r.Check).Before(func(_ context.Context, _, address string) (net.Conn, error) {
		mu.Lock()
		defer mu.Unlock()
		addresses = append(addresses, address)
		return nil, errors.New("nobody listens")
	}), "tcp", address)
	return addresses
}

func TestAnAddressIsDialledIfItIsPublicOrOfASeedsKind(t *testing.T) {
	var kinds map[string][]string
	data, err := os.ReadFile("../../../testdata/faults/addresses.json")
	if err := errors.Join(err, json.Unmarshal(data, &kinds)); err != nil {
		t.Fatal(err)
	}
	for seedKind, seeds := range kinds {
		literal := new(dial.Reach)
		literal.Trust(seeds[0])
		named := &dial.Reach{LookUp: func(_ context.Context, host string) []netip.Addr {
			if host == "silent.test" {
				return nil
			}
			return []netip.Addr{netip.MustParseAddr(seeds[0])}
		}}
		named.Trust("silent.test")
		named.Trust("seed.test")
		for kind, addresses := range kinds {
			for _, address := range addresses {
				for _, r := range []*dial.Reach{literal, named} {
					if got, want := dialled(t, r, nil, net.JoinHostPort(address, "1")) != nil, kind == "public" || kind == seedKind; got != want {
						t.Errorf("with a %s seed, %s is dialled: %v", seedKind, address, got)
					}
				}
			}
		}
	}
}

func TestAClientOnAPrivateMachineReachesItByItsOwnName(t *testing.T) {
	for seed, want := range map[string]bool{"10.0.0.1": true, "127.0.0.1": true, "203.0.113.7": false} {
		r := new(dial.Reach)
		r.Trust(seed)
		if got := dialled(t, r, nil, "127.0.1.1:1") != nil; got != want {
			t.Errorf("with the seed %s, it is dialled: %v", seed, got)
		}
	}
}

func TestOnlyTheAllowedAddressesOfANameAreDialled(t *testing.T) {
	w := newWorld(t, "10.0.0.1", "203.0.113.7", "127.0.0.1")
	if got, want := dialled(t, new(dial.Reach), w.Resolver, w.address), []string{"203.0.113.7" + w.port}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if got := dialled(t, new(dial.Reach), nil, ":1"); got != nil {
		t.Errorf("an empty host led to %v", got)
	}
	if err := dial.Guard(new(dial.Reach).Check).CheckProxied(t.Context(), "10.0.0.1:1"); err == nil {
		t.Error("a proxy may be sent to a private address")
	}
}
