package http1

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
)

func FuzzAPlainReplyIsFramedAsByNetHTTP(f *testing.F) {
	const usual = "HTTP/1.1 200 OK\r\nA: b\r\nContent-Length: 2\r\n\r\nab"
	for _, header := range []string{"A: b", "Connection: close", "transfer-encoding: chunked", "content-length: 1", "A: b\n", " c: d"} {
		f.Add(strings.Replace(usual, "A: b", header, 1))
	}
	f.Fuzz(func(t *testing.T, received string) {
		r := bufio.NewReader(strings.NewReader(received))
		_, _ = r.Peek(1)
		got, ok := plainReply(r, 100)
		if received == usual && !ok {
			t.Fatal("the usual reply is not plain")
		}
		reply, err := http.ReadResponse(bufio.NewReader(strings.NewReader(received)), nil)
		if !ok || err != nil { // It also refuses odd bytes in headers that nobody reads.
			return
		}
		defer reply.Body.Close()
		if want, err := io.ReadAll(reply.Body); err != nil || reply.Close || !bytes.Equal(got, want) {
			t.Errorf("got %q; net/http has %q and %v, and closes: %v", got, want, err, reply.Close)
		}
	})
}
