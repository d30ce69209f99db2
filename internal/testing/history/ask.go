package history

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/shardroot/shardroot/internal/format/codec"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

const maxIdleConnectionsToNode = 8

func newHTTPClient() *http.Client {
	return &http.Client{
		Timeout:       askTimeout,
		Transport:     &http.Transport{MaxIdleConnsPerHost: maxIdleConnectionsToNode},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// ask puts one question to one node's own state, and verifies nothing. The error
// of a refusal is its code. A body, unless nil, is posted.
func (r *Recorder) ask(ctx context.Context, node, path string, query httpwire.Query, body, reply codec.Walker) error {
	query.Local, query.Binary = true, true
	method, content := http.MethodGet, []byte(nil)
	if body != nil {
		method, content = http.MethodPost, codec.Append(nil, body)
	}
	request, err := http.NewRequestWithContext(ctx, method, node+path+"?"+query.Encode(), bytes.NewReader(content))
	if err != nil {
		return err
	}
	response, err := r.http.Do(request)
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		return withURL.Err
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, httpwire.MaxReplyBytes))
	if err != nil {
		return err
	}
	if response.StatusCode == http.StatusOK {
		err = codec.Decode(data, reply)
	} else {
		var refusal httpwire.Error
		if err = json.Unmarshal(data, &refusal); err == nil {
			return errors.New(string(refusal.Code))
		}
	}
	if err != nil {
		r.log.add(Event{Lie: fmt.Sprintf("%s%s?%s: status %d: %v", node, path, query.Encode(), response.StatusCode, err)})
	}
	return err
}
