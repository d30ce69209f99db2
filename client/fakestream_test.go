package client_test

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"

	"github.com/shardroot/shardroot/internal/format/httpwire"
	"github.com/shardroot/shardroot/internal/format/wire"
)

// serveStream answers each message before it reads the next.
func (n *fakeNode) serveStream(w http.ResponseWriter) {
	n.mu.Lock()
	code := n.faults.refuseStream
	if n.mu.Unlock(); code != "" {
		w.WriteHeader(code.HTTPStatus())
		_, _ = w.Write(must(json.Marshal(httpwire.Error{Code: code})))
		return
	}
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		n.t.Error(err)
		return
	}
	defer conn.Close()
	defer context.AfterFunc(n.lifetime, func() { conn.Close() })()
	_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+httpwire.ProvenStreamProtocol+"\r\n\r\n") // A failure shows in the next read.
	var runs []httpwire.Run
	var proven httpwire.Proven
	for number := uint64(0); ; number++ {
		n.mu.Lock()
		progress := httpwire.Progress{Epoch: uint64(len(n.states) - 1), MapVersion: n.faults.toldMap, CreditBytes: cmp.Or(n.faults.credit, 1<<30), Runs: runs}
		most := n.faults.mostMessageWrites
		n.mu.Unlock()
		_, _ = conn.Write(httpwire.AppendFrame(nil, &httpwire.ProvenProgress{Progress: progress, Proven: proven}))
		var message httpwire.Writes
		if httpwire.ReadFrame(buffered, httpwire.MaxBodyBytes, &message) != nil {
			return
		}
		count := len(message.Writes)
		for _, part := range message.Parts {
			count += len(part.Ops)
		}
		if most > 0 && count > most {
			_, _ = io.Copy(io.Discard, buffered) // It ends when the client gives up.
			return
		}
		if len(message.Parts) > 0 {
			runs, proven = n.answerParts(number, message.Parts)
		} else {
			runs, proven = n.answer(number, message.Writes)
		}
		if runs == nil {
			return
		}
	}
}

// answer returns the result of every write, or nil if the connection is to be cut.
func (n *fakeNode) answer(number uint64, writes []wire.Write) (runs []httpwire.Run, proven httpwire.Proven) {
	n.mu.Lock()
	n.requests[httpwire.PathWrites]++
	n.mu.Unlock()
	if n.await(n.lifetime, func() bool { return n.faults.stall != httpwire.PathWrites }); n.lifetime.Err() != nil {
		return nil, proven
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	treat := n.faults.write
	if treat == nil {
		treat = honest
	}
	results := treat(writes, func() []wire.Result { return n.apply(writes) })
	claims := make([]claim, len(writes))
	for i := range writes {
		claims[i] = claimOfWrite(&writes[i])
	}
	proven = n.bearOut(claims, results)
	for i := 0; results != nil && i < len(writes); i++ {
		run := httpwire.Run{Message: number, First: uint32(i), Count: 1, Result: wire.Result{Reason: wire.TimedOut}}
		if i < len(results) {
			run.Result = results[i]
		}
		runs = append(runs, run)
	}
	return runs, proven
}
