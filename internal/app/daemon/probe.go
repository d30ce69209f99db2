package daemon

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/shardroot/shardroot/internal/net/dial"
)

const probeTimeout = 10 * time.Second

// prober keeps no connections, since the processes behind them come and go.
var prober = &http.Client{Timeout: probeTimeout, Transport: &http.Transport{DialContext: (&dial.Dialer{Timeout: probeTimeout}).DialContext, DisableKeepAlives: true}}

// Probe gets a URL of a process's public port. Any status but 200 is an error that quotes the reply.
func Probe(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := prober.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = &refusal{fmt.Sprintf("%s: %s", url, bytes.TrimSpace(body)), response.Header.Get(headerFullStop) != ""}
	}
	return body, err
}

// headerFullStop marks a refusal that ErrFullStop has caused. deploy/roll.sh looks for it too.
const headerFullStop = "Shardroot-Full-Stop"

// A refusal is a process's answer to a probe.
type refusal struct {
	text     string
	fullStop bool
}

func (r *refusal) Error() string { return r.text }

// Is lets errors.Is find ErrFullStop.
func (r *refusal) Is(target error) bool { return r.fullStop && errors.Is(target, ErrFullStop) }
