package bucket_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/internal/sys/bucket/buckettest"
)

func noise(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

// stocked returns a server with the objects a/large, a/small and b/other under the prefix p.
func stocked(t *testing.T, server *buckettest.Server) *buckettest.Server {
	for name, size := range map[string]int{"a/large": 1 << 20, "a/small": 600, "b/other": 600} {
		must(t, server.Store(t, "p").Put(t.Context(), name, bytes.NewReader(noise(size))))
	}
	return server
}

// patient waits out the stalls of a loaded machine too.
func patient(t *testing.T, server *buckettest.Server) *bucket.S3 {
	s := server.Client(t, "p")
	s.Silence = time.Second
	s.WaitOutOutages(func(error) {})
	return s
}

func TestAReadGoesOnWhereItBrokeOff(t *testing.T) {
	t.Parallel()
	ignoreRange := func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.Header.Get("Range") == "" {
			buckettest.Cut(w, r, server)
		}
		r.Header.Del("Range")
		server.ServeHTTP(w, r)
	}
	fake := stocked(t, buckettest.InMemory(t))
	for _, server := range []*buckettest.Server{fake, stocked(t, buckettest.Start(t, devcluster.FreePorts))} {
		faults := map[string]buckettest.Fault{"cut": buckettest.First(7, buckettest.Cut), "dripped": buckettest.First(1, buckettest.Drip)}
		if server == fake {
			faults["cut, on a server without ranges"] = ignoreRange
		}
		for name, fault := range faults {
			server.Inject(fault)
			s := server.Client(t, "p")
			s.Silence = 2 * time.Second
			if got, err := bucket.Get(t.Context(), s, "a/large", 1<<20); err != nil || !bytes.Equal(got, noise(1<<20)) {
				t.Errorf("a read that was %s gave %d bytes and %v", name, len(got), err)
			}
		}
	}
}

func TestAResumedReadNeverMixesTwoObjects(t *testing.T) {
	t.Parallel()
	server := stocked(t, buckettest.InMemory(t))
	server.Inject(buckettest.First(1, buckettest.Cut))
	r, err := patient(t, server).Open(t.Context(), "a/large")
	must(t, err)
	defer r.Close()
	must(t, server.Store(t, "p").Put(t.Context(), "a/large", bytes.NewReader(make([]byte, 1<<20))))
	if got, err := io.ReadAll(r); !bucket.MayPass(err) {
		t.Errorf("got %d bytes and %v", len(got), err)
	}
}

func TestAFailureIsNeverAbsence(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]buckettest.Fault{
		"down": buckettest.Down, "hung": buckettest.Hang, "dripped": buckettest.Drip, "throttled": buckettest.Throttle,
		"denied": buckettest.Deny, "unanswered": buckettest.LoseReply, "cut": buckettest.Cut,
		"a proxy's 404": func(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) },
		"denied, with empty listings": func(w http.ResponseWriter, r *http.Request, server http.Handler) {
			if !r.URL.Query().Has("list-type") {
				buckettest.Deny(w, r, server)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := stocked(t, buckettest.InMemory(t))
			s := server.Client(t, "p")
			_, _ = bucket.Get(t.Context(), s, "b/other", 600)
			server.Inject(fault)
			for range 3 {
				if _, err := bucket.Get(t.Context(), s, "a/small", 600); !bucket.MayPass(err) || bucket.IsLost(err) {
					t.Errorf("a read gave %v", err)
				}
			}
			if entries, err := s.List(t.Context(), "a"); !bucket.MayPass(err) || bucket.IsLost(err) {
				t.Errorf("a listing gave %v and %v", entries, err)
			}
		})
	}
}

func TestAListingRepeatsAPageThatIsNone(t *testing.T) {
	t.Parallel()
	server := stocked(t, buckettest.InMemory(t))
	server.Inject(buckettest.First(2, buckettest.Empty))
	if entries, err := patient(t, server).List(t.Context(), "a"); err != nil || len(entries) != 2 {
		t.Errorf("got %v and %v", entries, err)
	}
}

func TestAListingBeginsAgainIfItsTokenIsDead(t *testing.T) {
	t.Parallel()
	const count = 50
	server := buckettest.InMemory(t)
	for i := range count {
		must(t, server.Store(t, "p").Put(t.Context(), fmt.Sprint(i), strings.NewReader("x")))
	}
	var begun atomic.Int32
	server.Inject(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if !r.URL.Query().Has("continuation-token") {
			begun.Add(1)
		} else if begun.Load() == 1 {
			return
		}
		next.ServeHTTP(w, r)
	})
	s := server.Client(t, "p")
	s.Silence = 2 * time.Second
	if entries, err := s.List(t.Context(), ""); err != nil || len(entries) != count {
		t.Errorf("got %d entries and %v, want %d", len(entries), err, count)
	}
}

func TestADeniedReadIsSettledByAListing(t *testing.T) {
	t.Parallel()
	server := stocked(t, buckettest.Start(t, devcluster.FreePorts))
	server.Inject(buckettest.HideMissing)
	for _, name := range []string{"manifest", "a/sma"} {
		if _, err := patient(t, server).Open(t.Context(), name); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("got %v for %s, which is absent", err, name)
		}
	}
	server.Inject(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.URL.Query().Has("list-type") {
			next.ServeHTTP(w, r)
		} else {
			buckettest.Deny(w, r, next)
		}
	})
	if _, err := patient(t, server).Open(t.Context(), "a/small"); !errors.Is(err, bucket.ErrRefused) {
		t.Errorf("got %v with a credential that may only list", err)
	}
}

func TestAnObjectThatAloneFailsIsUnreadable(t *testing.T) {
	t.Parallel()
	for _, server := range []*buckettest.Server{buckettest.InMemory(t), buckettest.Start(t, devcluster.FreePorts)} {
		s := patient(t, stocked(t, server))
		server.Spoil("p/a/small")
		server.Spoil("p/a/large")
		for _, name := range []string{"a/small", "a/large"} {
			if _, err := s.Open(t.Context(), name); !errors.Is(err, bucket.ErrUnreadable) || bucket.MayPass(err) || errors.Is(err, fs.ErrNotExist) {
				t.Errorf("got %v for %s", err, name)
			}
		}
		must(t, s.Put(t.Context(), "a/small", strings.NewReader("again")))
		if got, err := bucket.Get(t.Context(), s, "a/small", 600); string(got) != "again" {
			t.Errorf("got %q and %v once it was stored again", got, err)
		}
	}
}

func TestCallersInAHurryAlsoLearnThatAnObjectIsUnreadable(t *testing.T) {
	t.Parallel()
	server := stocked(t, buckettest.InMemory(t))
	s := patient(t, server)
	server.Spoil("p/a/small")
	for range 100 {
		ctx, cancel := context.WithTimeout(t.Context(), s.Silence*3/4)
		_, err := s.Open(ctx, "a/small")
		if cancel(); errors.Is(err, bucket.ErrUnreadable) {
			return
		}
	}
	t.Error("no caller has learned it")
}

func TestACommandWaitsOutAnOutageAndSaysSo(t *testing.T) {
	t.Parallel()
	server := stocked(t, buckettest.InMemory(t))
	s := server.Client(t, "p")
	s.Silence = time.Second
	var told atomic.Int32
	s.WaitOutOutages(func(error) { told.Add(1) })
	server.Inject(buckettest.Down)
	if _, err := s.List(t.Context(), ""); !errors.Is(err, bucket.ErrSilent) || told.Load() > 0 {
		t.Errorf("got %v after %d notices from a server that has never answered", err, told.Load())
	}
	for _, fault := range []buckettest.Fault{buckettest.Throttle, buckettest.Down} {
		server.Inject(buckettest.First(12, fault))
		_, err := bucket.Get(t.Context(), s, "a/small", 600)
		must(t, err)
		server.Inject(buckettest.First(12, fault))
		must(t, s.Put(t.Context(), "new", strings.NewReader("x")))
	}
	if told.Load() == 0 {
		t.Error("nobody was told")
	}
}

func TestAPutWhoseProgressIsHiddenGetsMoreTime(t *testing.T) {
	t.Parallel()
	server := buckettest.InMemory(t)
	s := server.Client(t, "p")
	s.Silence = time.Second
	server.Inject(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method == http.MethodPut { // A proxy takes it at once, and passes it on slowly.
			body, _ := io.ReadAll(r.Body)
			r.Body = io.NopCloser(bytes.NewReader(body))
			time.Sleep(s.Silence * 5 / 2)
		}
		next.ServeHTTP(w, r)
	})
	must(t, s.Put(t.Context(), "x", bytes.NewReader(noise(2<<20))))
}

func TestTheEncodingIsAskedForButNotSigned(t *testing.T) {
	t.Parallel()
	server := buckettest.Start(t, devcluster.FreePorts)
	server.Inject(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if got := r.Header.Get("Accept-Encoding"); got != "identity" {
			t.Errorf("a request accepts %q", got)
		}
		r.Header.Set("Accept-Encoding", "identity,gzip(gfe)")
		next.ServeHTTP(w, r)
	})
	must(t, bucket.Probe(t.Context(), patient(t, server)))
}

func TestAProbeRefusesAServerThatCannotHoldABackup(t *testing.T) {
	t.Parallel()
	listsNothing := func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if r.URL.Query().Has("list-type") {
			r.URL.RawQuery = "prefix=nowhere"
		}
		server.ServeHTTP(w, r)
	}
	for name, c := range map[string]struct {
		fault buckettest.Fault
		fails bool
	}{
		"is sound": {}, "hides missing keys": {fault: buckettest.HideMissing}, "refuses conditions": {fault: buckettest.RefuseConditions},
		"is full": {buckettest.Full, true}, "says nothing": {buckettest.Empty, true}, "lists late": {listsNothing, true},
	} {
		server := buckettest.InMemory(t)
		server.Inject(c.fault)
		s := server.Client(t, "p")
		s.Silence = 2 * time.Second
		if err := bucket.Probe(t.Context(), s); (err != nil) != c.fails || len(server.Objects()) > 0 {
			t.Errorf("a server that %s gave %v, and has %d objects", name, err, len(server.Objects()))
		}
	}
}
