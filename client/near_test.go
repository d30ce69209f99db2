package client_test

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/verify"
)

func TestAFirstReadSendsItsRequestsTogether(t *testing.T) {
	f := newFake(t, fruit)
	f.config.Seeds = f.config.Seeds[:1]
	seed := f.nodes[0]
	seed.set(faults{intercept: func(r *http.Request) *httpwire.Error {
		f.await(r.Context(), func() bool {
			return seed.requests[httpwire.PathKey]*seed.requests[httpwire.PathRoot]*seed.requests[httpwire.PathMap] > 0
		})
		return nil
	}})
	if wantValue(t, f.client(client.Options{}), "apple", "red"); seed.count(httpwire.PathKey) != 1 {
		t.Errorf("the key was asked for %d times", seed.count(httpwire.PathKey))
	}
}

func TestAFirstReadDoesNotWaitForTheMapOnceASeedHasNamedTheHolders(t *testing.T) {
	f := newFake(t, fruit)
	f.config.Seeds = f.config.Seeds[3:]
	f.setAll(faults{stall: httpwire.PathMap})
	wantValue(t, f.client(client.Options{}), "apple", "red")
}

func TestAnEarlyAnswerIsNoOlderThanTheFirstRoot(t *testing.T) {
	f := newFake(t, fruit)
	f.config.Seeds = f.config.Seeds[:1]
	answered := make(chan struct{})
	overwrite := sync.OnceFunc(func() {
		f.put(map[string]string{"apple": "green"})
		close(answered)
	})
	// If the map comes first, any node may be asked for the root.
	f.setAll(faults{intercept: func(r *http.Request) *httpwire.Error {
		if r.URL.Path == httpwire.PathRoot {
			<-answered
		}
		return nil
	}, pass: func(w http.ResponseWriter, r *http.Request, body []byte) {
		if r.URL.Path == httpwire.PathKey {
			overwrite()
		}
		_, _ = w.Write(body)
	}})
	wantValue(t, f.client(client.Options{}), "apple", "green")
}

// settlesOn reads until twenty reads in a row have gone to one node alone.
func settlesOn(t *testing.T, f *fake, c *client.Client, want *fakeNode) {
	t.Helper()
	elsewhere := func() (reads int) {
		for _, n := range f.nodes {
			reads += n.count(httpwire.PathKey)
		}
		return reads - want.count(httpwire.PathKey)
	}
	for run, until := 0, time.Now().Add(time.Minute); run < 20; run++ {
		before := elsewhere()
		if wantValue(t, c, "apple", "red"); elsewhere() != before {
			run = 0
		}
		if time.Sleep(30 * time.Millisecond); time.Now().After(until) {
			t.Fatalf("reads did not settle on node %d", want.id)
		}
	}
}

// The delays come after the handshake, as they do behind a proxy.
func TestReadsFollowTheNearestHolder(t *testing.T) {
	t.Parallel()
	f := newFake(t, fruit)
	f.clock = func() time.Time { return time.Now().Add(4 * time.Minute) }
	f.put(nil)
	c := f.client(client.Options{})
	for _, near := range []int{2, 1, 0} {
		f.setAll(delayed(100 * time.Millisecond))
		f.nodes[near].set(faults{})
		settlesOn(t, f, c, f.nodes[near])
	}
}

func TestANodeThatIsCutOffIsNotBelievedAlone(t *testing.T) {
	f := newFake(t, fruit)
	f.clock = func() time.Time { return time.Now().Add(-time.Minute) }
	f.put(nil)
	f.clock = time.Now
	f.put(map[string]string{"apple": "green"})
	f.put(nil)
	f.config.Seeds = f.config.Seeds[:1]
	f.nodes[0].set(faults{lag: 2})
	c := f.client(client.Options{})
	// The first read waits for the other nodes only briefly.
	for until := time.Now().Add(20 * time.Second); string(must(c.Get(t.Context(), []byte("apple"))).Value) != "green"; {
		if time.Sleep(20 * time.Millisecond); time.Now().After(until) {
			t.Fatal("the client kept the old value")
		}
	}
}

func TestAFirstGetWaitsForWitnessesOnce(t *testing.T) {
	f := newFake(t, fruit)
	f.config.Seeds = f.config.Seeds[3:]
	answered := false
	f.setAll(faults{doctor: func(*httpwire.Answer) { answered = true }})
	f.serveRelay(f.addWitness("x.example"), func(asked httpwire.CosignedRequest) (uint64, httpwire.Code) {
		if asked.MinSize > 2 {
			return 0, httpwire.FutureEpoch
		}
		soon, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		f.await(soon, func() bool { return answered })
		f.put(nil)
		return 1, ""
	})
	wantValue(t, f.client(client.Options{}), "apple", "red")
}

// An epoch passes in each wait for the witness, as it does with a slow one.
func TestAnyFirstReadWaitsForWitnessesOnce(t *testing.T) {
	for name, read := range map[string]func(*client.Client) error{
		"many": func(c *client.Client) error {
			_, err := c.GetMany(t.Context(), [][]byte{[]byte("apple")})
			return err
		},
		"range": func(c *client.Client) (err error) {
			for _, err = range c.Range(t.Context(), verify.Prefix([]byte("apple"))) {
				if err != nil {
					break
				}
			}
			return err
		},
		"started": func(c *client.Client) error {
			done := make(chan error, 1)
			c.StartGet(t.Context(), []byte("apple"), func(_ *client.Answer, err error) { done <- err })
			return <-done
		},
	} {
		f := newFake(t, fruit)
		latest := f.put(nil)
		var waits atomic.Int64
		f.serveRelay(f.addWitness("x.example"), func(asked httpwire.CosignedRequest) (uint64, httpwire.Code) {
			if asked.MinSize <= latest {
				return latest - 1, ""
			}
			waits.Add(1)
			return f.put(nil) - 1, ""
		})
		if err := read(f.client(client.Options{})); err != nil || waits.Load() != 1 {
			t.Errorf("%s: got %v after %d waits, want one", name, err, waits.Load())
		}
	}
}
