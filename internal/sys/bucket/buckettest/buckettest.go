// Package buckettest runs an S3-compatible server on loopback, a real one or one in memory, behind a proxy that a test can have misbehave.
package buckettest

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/shardroot/shardroot/internal/sys/bucket"
)

const (
	name, accessKeyID, secretAccessKey = "backups", "testkey", "testsecret"
	// version is the one that .ci/run installs.
	version = "4.18"
)

// A Fault handles a request in place of the server, to which it may pass it on.
type Fault func(w http.ResponseWriter, r *http.Request, server http.Handler)

// A Server has one empty bucket at first. It ends with its test.
type Server struct {
	endpoint, direct string
	fault            atomic.Pointer[Fault]
	spoiled          sync.Map // of paths
	memory           *memory  // nil for a real server
}

func program(tb testing.TB) string {
	path, err := exec.LookPath("weed")
	if cache, _ := os.UserCacheDir(); err != nil {
		path, err = exec.LookPath(filepath.Join(cache, "shardroot", "seaweedfs-"+version, "bin", "weed"))
	}
	if err != nil && os.Getenv("CI") != "" {
		tb.Fatalf("SeaweedFS is missing: %v", err)
	} else if err != nil {
		tb.Skipf("this needs SeaweedFS, which .ci/run installs: %v", err)
	}
	return path
}

func must(tb testing.TB, err error) {
	if tb.Helper(); err != nil {
		tb.Fatal(err)
	}
}

// Start returns once the server takes objects. freePorts returns the first of so many that nothing uses.
func Start(tb testing.TB, freePorts func(count int) int) *Server {
	tb.Helper()
	weed, dir := program(tb), tb.TempDir()
	config := fmt.Sprintf(`{"identities":[{"name":"test","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","List","Write"]}]}`,
		accessKeyID, secretAccessKey)
	must(tb, os.WriteFile(filepath.Join(dir, "s3.json"), []byte(config), 0o600))
	args := strings.Fields("server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=1024 " +
		"-volume.max=32 -volume.minFreeSpace=0 -filer.localSocket=filer.sock -s3 -s3.config=s3.json -s3.localSocket=s3.sock -s3.port.iceberg=0")
	services := []string{"s3", "master", "volume", "filer"}
	port := freePorts(2 * len(services))
	for i, service := range services {
		args = append(args, fmt.Sprintf("-%s.port=%d", service, port+2*i), fmt.Sprintf("-%s.port.grpc=%d", service, port+2*i+1))
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	must(tb, err)
	defer log.Close()
	cmd := exec.Command(weed, args...)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = dir, []string{"HOME=" + dir, "TMPDIR=" + dir}, log, log
	endWithParent(cmd)
	must(tb, cmd.Start())
	tb.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })

	host := net.JoinHostPort("127.0.0.1", fmt.Sprint(port))
	s, proxy := &Server{direct: "http://" + host}, httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: host})
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	s.endpoint = listen(tb, s.front(proxy))
	if err := s.makeBucket(tb); err != nil {
		printed, _ := os.ReadFile(log.Name())
		tb.Fatalf("SeaweedFS has not started: %v\n%s", err, printed[max(0, len(printed)-3000):])
	}
	return s
}

func listen(tb testing.TB, handler http.Handler) (url string) {
	server := httptest.NewServer(handler)
	tb.Cleanup(func() {
		_ = server.Listener.Close() // No request may come in between, and hang.
		server.CloseClientConnections()
		server.Close()
	})
	return server.URL
}

// front puts the faults before a server.
func (s *Server) front(server http.Handler) http.Handler {
	spoiling := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, spoiled := s.spoiled.Load(r.URL.Path); spoiled && r.Method == http.MethodGet {
			Refuse(w, http.StatusServiceUnavailable, "SlowDownRead", "Resource requested is unreadable.")
			return
		}
		s.spoiled.Delete(r.URL.Path)
		server.ServeHTTP(w, r)
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if fault := s.fault.Load(); fault != nil && *fault != nil {
			(*fault)(w, r, spoiling)
		} else {
			spoiling(w, r)
		}
	})
}

// Spoil has the proxy fail each read of an object, as MinIO does with a damaged one, until it is stored again or deleted.
// The key begins with the prefix.
func (s *Server) Spoil(key string) { s.spoiled.Store("/"+name+"/"+key, true) }

// Client returns a prefix of the bucket, as it is reached through the proxy. Its pauses are a fiftieth of the usual ones.
func (s *Server) Client(tb testing.TB, prefix string) *bucket.S3 {
	store, err := bucket.NewS3(s.Place(prefix), nil)
	must(tb, err)
	store.Silence /= 50
	return store
}

func (s *Server) makeBucket(tb testing.TB) (err error) {
	client := s3.New(s3.Options{
		Region: "us-east-1", BaseEndpoint: &s.direct, UsePathStyle: true, RetryMaxAttempts: 1,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: accessKeyID, SecretAccessKey: secretAccessKey}, nil
		}),
	})
	ctx, cancel := context.WithTimeout(tb.Context(), 2*time.Minute)
	defer cancel()
	for made := false; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if !made {
			_, err = client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(name)})
			made = err == nil
		} else if err = s.Store(tb, "started").Put(ctx, "probe", strings.NewReader("probe")); err == nil {
			break
		}
	}
	return err
}

// Place returns a prefix of the bucket, as it is reached through the proxy.
func (s *Server) Place(prefix string) bucket.Place {
	return bucket.Place{
		URL: "s3://" + name + "/" + prefix, Endpoint: s.endpoint, Region: "us-east-1", AccessKeyID: accessKeyID, SecretAccessKey: secretAccessKey,
	}
}

// Environment returns the variables with which a command reaches the proxy.
func (s *Server) Environment() []string {
	return []string{
		"AWS_ENDPOINT_URL=" + s.endpoint, "AWS_ENDPOINT_URL_S3=", "AWS_SESSION_TOKEN=",
		"AWS_ACCESS_KEY_ID=" + accessKeyID, "AWS_SECRET_ACCESS_KEY=" + secretAccessKey,
	}
}

// Store returns a prefix of the bucket, which no fault touches.
func (s *Server) Store(tb testing.TB, prefix string) bucket.Store {
	place := s.Place(prefix)
	place.Endpoint = s.direct
	store, err := bucket.NewS3(place, nil)
	must(tb, err)
	return store
}

// Inject has all later requests to the proxy go to a fault, or with nil to the server.
func (s *Server) Inject(fault Fault) { s.fault.Store(&fault) }
