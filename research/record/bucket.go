package main

// This file is -bucket: the archives' objects go to a real S3 server, behind a proxy that fails at times.

import (
	"encoding/xml"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const bucketURL = "s3://backups/registry"

type bucket struct {
	direct  string
	trouble atomic.Value // "", or the name of a fault
}

// startBucket runs SeaweedFS in this program's namespace, and sets the variables with which all later commands find it.
func (r *run) startBucket() {
	weed, err := exec.LookPath("weed")
	if cache, _ := os.UserCacheDir(); err != nil {
		found, _ := filepath.Glob(cache + "/shardroot/seaweedfs-*/bin/weed")
		if len(found) == 0 {
			panic("-bucket needs SeaweedFS, which .ci/run installs")
		}
		weed = found[0]
	}
	args := strings.Fields("server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=1024 " +
		"-volume.max=32 -volume.minFreeSpace=0 -filer.localSocket=filer.sock -s3 -s3.config=s3.json -s3.localSocket=s3.sock -s3.port.iceberg=0")
	for i, service := range []string{"s3", "master", "volume", "filer"} {
		args = append(args, fmt.Sprintf("-%s.port=%d", service, *port+10+2*i), fmt.Sprintf("-%s.port.grpc=%d", service, *port+11+2*i))
	}
	cmd := exec.Command(weed, args...)
	cmd.Dir, cmd.SysProcAttr = filepath.Join(r.dir, "bucket"), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.Env = []string{"HOME=" + cmd.Dir, "TMPDIR=" + cmd.Dir}
	must(os.Mkdir(cmd.Dir, 0o700))
	// The recorder's own requests are not signed. Nothing outside its namespace can reach the server.
	const rights = `"actions":["Admin","Read","List","Write"]`
	must(os.WriteFile(cmd.Dir+"/s3.json", []byte(`{"identities":[{"name":"anonymous",`+rights+`},
		{"name":"record","credentials":[{"accessKey":"record","secretKey":"record"}],`+rights+`}]}`), 0o600))
	started := make(chan error)
	starter <- func() { started <- cmd.Start() }
	must(<-started)

	host := fmt.Sprint("127.0.0.1:", *port+10)
	r.bucket = &bucket{direct: "http://" + host + "/backups"}
	r.bucket.trouble.Store("")
	for end := time.Now().Add(2 * time.Minute); r.bucket.ask("PUT", "/probe") == nil; time.Sleep(200 * time.Millisecond) {
		if r.bucket.ask("PUT", ""); time.Now().After(end) {
			panic("SeaweedFS has not started")
		}
	}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: host})
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	front, err := net.Listen("tcp", fmt.Sprint("10.200.1.1:", *port+20))
	must(err)
	go func() { must(http.Serve(front, r.bucket.behind(proxy))) }()
	for name, value := range map[string]string{"ENDPOINT_URL": "http://" + front.Addr().String(), "ENDPOINT_URL_S3": "", "SESSION_TOKEN": "",
		"ACCESS_KEY_ID": "record", "SECRET_ACCESS_KEY": "record", "REGION": "us-east-1"} {
		must(os.Setenv("AWS_"+name, value))
	}
}

// ask returns the server's answer, or nil if it refuses.
func (b *bucket) ask(method, path string) []byte {
	request, _ := http.NewRequest(method, b.direct+path, nil)
	resp, err := reader.Do(request)
	if err != nil {
		return nil
	}
	defer resp.Body.Close()
	if body, err := io.ReadAll(resp.Body); err == nil && resp.StatusCode < 300 {
		return body
	}
	return nil
}

func (b *bucket) behind(server http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, req *http.Request) {
		for b.trouble.Load() == "bucket-silent" {
			time.Sleep(50 * time.Millisecond) // The request is then served late, even if its sender has given up.
		}
		switch trouble := b.trouble.Load(); {
		case trouble == "bucket-refuses" || trouble == "bucket-flaky" && rand.IntN(3) == 0:
			http.Error(w, "down", http.StatusServiceUnavailable)
		case trouble == "bucket-forgets" && req.Method == http.MethodPut:
			_, _ = io.Copy(io.Discard, req.Body) // It says that all is well.
		default:
			server.ServeHTTP(w, req)
		}
	}
}

func (b *bucket) faults() (all []fault) {
	for _, name := range []string{"bucket-silent", "bucket-refuses", "bucket-flaky", "bucket-forgets"} {
		all = append(all, fault{name, func(_ *rand.Rand, _ *proc, d time.Duration) {
			b.trouble.Store(name)
			time.Sleep(d)
			b.trouble.Store("")
		}})
	}
	return all
}

// loseSegment deletes one of the objects that hold an archive's epochs.
func (b *bucket) loseSegment(rng *rand.Rand, archive string) {
	var listing struct {
		Keys []string `xml:"Contents>Key"`
	}
	must(xml.Unmarshal(b.ask("GET", "?list-type=2"), &listing))
	keys := slices.DeleteFunc(listing.Keys, func(k string) bool { return !strings.Contains(k, "/segments/") || !strings.Contains(k, archive) })
	if len(keys) == 0 || b.ask("DELETE", "/"+pick(rng, keys)) == nil {
		fmt.Println("    no object of", archive, "was deleted")
	}
}

// archiveFlags are those of an archive's invitation.
func (r *run) archiveFlags(p *proc) []string {
	flags := []string{"--archive"}
	lo, hi := r.rangeOf(p)
	if lo != nil {
		flags = append(flags, "--start", string(lo))
	}
	if hi != nil {
		flags = append(flags, "--end", string(hi))
	}
	if r.bucket != nil {
		flags = append(flags, "--bucket", bucketURL)
	}
	return flags
}

// objectsOf says where an archive's objects are.
func (r *run) objectsOf(p *proc) string {
	if r.bucket != nil {
		return bucketURL
	}
	return p.Data + "/objects"
}
