package e2e

import (
	"fmt"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/shardroot/shardroot/internal/app/devcluster"
	"github.com/shardroot/shardroot/internal/app/registry"
)

// A slowLink takes its time over each byte, whoever sends it.
type slowLink struct {
	sync.Mutex
	bitsPerSecond time.Duration
}

func (l *slowLink) Write(p []byte) (int, error) {
	l.Lock()
	defer l.Unlock()
	time.Sleep(time.Duration(8*len(p)) * time.Second / l.bitsPerSecond)
	return len(p), nil
}

func TestAnImportCrossesAVerySlowUplink(t *testing.T) {
	t.Parallel()
	sh := startBehindProxy(t, usualEpochs)
	proxy := httptest.NewServer(&httpProxy{uplink: &slowLink{bitsPerSecond: 40_000}})
	defer proxy.Close()
	sh.text(t, 0, "put", "k", "v") // Every node then has the new addresses.
	var lines strings.Builder
	for i := range 700 {
		fmt.Fprintf(&lines, `{"key":"k%d","value":"%s"}`+"\n", 1000+i, strings.Repeat("v", 1000))
	}
	cmd := exec.CommandContext(t.Context(), Binary(t), "--config", sh.config, "import", "-")
	cmd.Env, cmd.Stdin = []string{"HTTP_PROXY=" + proxy.URL, "HTTPS_PROXY=" + proxy.URL}, strings.NewReader(lines.String())
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("import: %v: %s", err, out)
	}
}

func usualEpochs(o *devcluster.Options) { o.Spec.EpochInterval = registry.DefaultSpec().EpochInterval }
