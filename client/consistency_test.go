package client_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/shardroot/shardroot/client"
	"github.com/shardroot/shardroot/internal/format/httpwire"
)

func TestTheOnlyHolderOfAnEpochNeedNotKnowTheNewestCheckpoint(t *testing.T) {
	f := newFake(t, fruit)
	old := f.put(map[string]string{"apple": "old"})
	f.put(map[string]string{"apple": "new"})
	c := f.client(client.Options{ReadTimeout: time.Hour})
	must(c.Root(t.Context()))
	f.setAll(faults{refuse: httpwire.NotHeld})
	f.nodes[1].set(faults{intercept: func(r *http.Request) *httpwire.Error {
		if r.URL.Path == httpwire.PathConsistency {
			return httpwire.Errorf(httpwire.Unavailable, "cut off")
		}
		return nil
	}})
	if answer, err := c.Get(t.Context(), []byte("apple"), client.AtEpoch(old)); err != nil || string(answer.Value) != "old" {
		t.Errorf("got %+v, %v", answer, err)
	}
}
