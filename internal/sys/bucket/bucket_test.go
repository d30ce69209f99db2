package bucket_test

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/sys/bucket"
	"github.com/shardroot/shardroot/internal/sys/bucket/buckettest"
)

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

func TestAFolderAndABucketBehaveAlike(t *testing.T) {
	t.Parallel()
	const many = 1100 // A page of a listing has 1,000.
	for _, s := range []bucket.Store{bucket.NewFolder(vfs.NewMem(), "a/b"), buckettest.Start(t, devcluster.FreePorts).Store(t, "a/b")} {
		ctx, puts := t.Context(), new(errgroup.Group)
		puts.SetLimit(8)
		for i := range many {
			puts.Go(func() error { return s.Put(ctx, fmt.Sprint("x/", i), strings.NewReader(fmt.Sprint(i))) })
		}
		must(t, errors.Join(puts.Wait(), s.Put(ctx, "x/y/z", strings.NewReader("")), s.Put(ctx, "xx", strings.NewReader("beside"))))
		must(t, errors.Join(s.Delete(ctx, "x/7"), s.Delete(ctx, "x/7")))
		entries, err := s.List(ctx, "x")
		if must(t, err); len(entries) != many || !slices.ContainsFunc(entries, func(e bucket.Entry) bool { return e.IsFolder && e.Name == "y" }) {
			t.Errorf("%v: got %d entries, want %d with a folder", s, len(entries), many)
		}
		for _, after := range []string{"0", "1", "1000", "5x", "999", "y"} {
			want := slices.DeleteFunc(slices.Clone(entries), func(e bucket.Entry) bool { return e.Name <= after })
			if got, err := bucket.ListAfter(ctx, s, "x", after); err != nil || len(got) != len(want) {
				t.Errorf("%v: got %d entries after %q and %v, want %d", s, len(got), after, err, len(want))
			}
		}
		if none, err := s.List(ctx, "nowhere"); err != nil || len(none) > 0 {
			t.Errorf("%v: got %v and %v in a folder that does not exist", s, none, err)
		}
		if got, err := bucket.Get(ctx, s, "x/1099", 4); err != nil || string(got) != "1099" {
			t.Errorf("%v: got %q and %v", s, got, err)
		}
		if _, err := bucket.Get(ctx, s, "x/1099", 3); !errors.Is(err, bucket.ErrTooLarge) {
			t.Errorf("%v: got %v for an object that is too large", s, err)
		}
		if _, err := s.Open(ctx, "x/7"); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%v: got %v for a deleted object", s, err)
		}
		var winners atomic.Uint32
		for i := range 8 {
			puts.Go(func() error {
				err := s.(bucket.Creator).Create(ctx, "once", strings.NewReader(fmt.Sprint(1<<i)))
				if err == nil {
					winners.Or(1 << i)
				} else if errors.Is(err, bucket.ErrExists) {
					return nil
				}
				return err
			})
		}
		must(t, puts.Wait())
		if got, err := bucket.Get(ctx, s, "once", 4); err != nil || string(got) != fmt.Sprint(winners.Load()) {
			t.Errorf("%v: the creators %08b succeeded, and the object is %q (%v)", s, winners.Load(), got, err)
		}
	}
}

func TestABucketsFaultsAreRetriedOrNamed(t *testing.T) {
	t.Parallel()
	server := buckettest.Start(t, devcluster.FreePorts)
	put := func(change func(*bucket.Place), name string) error {
		place := server.Place("p")
		change(&place)
		s, err := bucket.NewS3(place, nil)
		must(t, err)
		return s.Put(t.Context(), name, strings.NewReader(strings.Repeat(name, 1000)))
	}
	asIs := func(*bucket.Place) {}
	for name, fault := range map[string]buckettest.Fault{
		"lost": buckettest.LoseReply, "flipped": buckettest.FlipBit, "hung": buckettest.Hang,
		"slow": func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			buckettest.Refuse(w, http.StatusServiceUnavailable, "SlowDown", "")
		},
	} {
		var struck atomic.Bool
		server.Inject(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if struck.Swap(true) {
				next.ServeHTTP(w, r)
			} else {
				fault(w, r, next)
			}
		})
		must(t, put(asIs, name))
		if got, err := bucket.Get(t.Context(), server.Store(t, "p"), name, 1<<20); err != nil || string(got) != strings.Repeat(name, 1000) {
			t.Errorf("after a put that was %s once: got %.20q and %v", name, got, err)
		}
	}
	for want, c := range map[string]struct {
		fault  buckettest.Fault
		change func(*bucket.Place)
	}{
		"s3://backups/p does not answer":    {buckettest.Down, asIs},
		"QuotaExceeded: The bucket is full": {buckettest.Full, asIs},
		"check AWS_SECRET_ACCESS_KEY":       {nil, func(p *bucket.Place) { p.SecretAccessKey = "wrongsecret" }},
		"check AWS_ACCESS_KEY_ID":           {nil, func(p *bucket.Place) { p.AccessKeyID = "nobody" }},
	} {
		server.Inject(c.fault)
		if err := put(c.change, "x"); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("got %v, want %q", err, want)
		}
	}

	s, err := bucket.NewS3(server.Place("p"), nil)
	must(t, err)
	for _, page := range []string{"", "<html><body>Back soon</body></html>", "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"} {
		server.Inject(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { fmt.Fprint(w, page) })
		if entries, err := s.List(t.Context(), ""); !bucket.MayPass(err) {
			t.Errorf("the page %q gave %v and %v", page, entries, err)
		}
	}
	server.Inject(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		buckettest.Refuse(w, http.StatusNotFound, "NoSuchBucket", "")
	})
	if _, err := s.Open(t.Context(), "x"); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("got %v, but a missing bucket says nothing of an object", err)
	}
}

func TestAPlaceNeedsAllItsParts(t *testing.T) {
	good := map[string]string{"AWS_ACCESS_KEY_ID": "k", "AWS_SECRET_ACCESS_KEY": "s\r\n", "AWS_ENDPOINT_URL": "http://127.0.0.1:1"}
	for _, c := range []struct{ url, variable, value, want string }{
		{"s3://name", "", "", ""},
		{"s3://name/2027-01-10T04:00/b/", "", "", ""},
		{"s3://Name/a", "", "", "small letters"},
		{"s3://name//a", "", "", "single slashes"},
		{"s3://name/a/../b", "", "", "start with a dot"},
		{"s3://name", "AWS_SECRET_ACCESS_KEY", "", "needs a credential"},
		{"s3://name", "AWS_ENDPOINT_URL", "", "needs AWS_REGION"},
		{"s3://name", "AWS_ENDPOINT_URL", "127.0.0.1:1", "must be like"},
	} {
		p, err := bucket.FromEnvironment(c.url, func(name string) string {
			if name == c.variable {
				return c.value
			}
			return good[name]
		})
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) || err == nil && p.SecretAccessKey != "s" {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

func FuzzParseURL(f *testing.F) {
	f.Add("s3://name/a/b")
	f.Fuzz(func(t *testing.T, text string) {
		if name, prefix, err := bucket.ParseURL(text); err == nil && !fs.ValidPath(name+"/"+prefix+"x") {
			t.Errorf("got %q and %q", name, prefix)
		}
	})
}
