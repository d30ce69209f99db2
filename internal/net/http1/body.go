package http1

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"
)

// This file reads the body of a reply, within a limit.

func readWhole(reply *http.Response, mostBytes int64, arriving func(time.Duration)) (Reply, error) {
	body, err := readBody(reply, mostBytes, arriving)
	if err == nil {
		body, err = decode(body, reply.Header.Get("Content-Encoding"), mostBytes)
		if reply.StatusCode != http.StatusOK {
			err = nil // Its status and headers still count, as a proxy's wish for a wait does.
		}
	}
	return Reply{Status: reply.StatusCode, Header: reply.Header, Body: body}, err
}

// decode undoes a content coding, which some proxies apply though nobody has asked for it.
func decode(body []byte, coding string, mostBytes int64) (decoded []byte, err error) {
	var r io.Reader
	switch strings.ToLower(coding) {
	case "", "identity":
		return body, nil
	case "gzip", "x-gzip":
		r, err = gzip.NewReader(bytes.NewReader(body))
	case "deflate":
		r, err = zlib.NewReader(bytes.NewReader(body))
	default:
		return nil, fmt.Errorf("a proxy has compressed the reply as %.20q, which was not asked for", coding)
	}
	if err == nil {
		decoded, err = readAtMost(r, mostBytes)
	}
	if err != nil {
		return nil, fmt.Errorf("decompress the reply: %w", err)
	}
	return decoded, nil
}

// A watchedBody tells of each read that brings bytes.
type watchedBody struct {
	io.ReadCloser
	arriving func(time.Duration)
	began    time.Time
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 {
		b.arriving(time.Since(b.began))
	}
	return n, err
}

func readBody(reply *http.Response, mostBytes int64, arriving func(time.Duration)) ([]byte, error) {
	if arriving != nil && (reply.ContentLength < 0 || reply.ContentLength > smallBodyBytes) {
		reply.Body = watchedBody{reply.Body, arriving, time.Now()}
	}
	switch size := reply.ContentLength; {
	case size > mostBytes:
		return nil, ErrTooLarge
	case size >= 0 && size <= maxPreallocBytes:
		body := make([]byte, size)
		_, err := io.ReadFull(reply.Body, body)
		return body, err
	}
	return readAtMost(reply.Body, mostBytes)
}

func readAtMost(r io.Reader, mostBytes int64) ([]byte, error) {
	var body bytes.Buffer
	if n, err := body.ReadFrom(io.LimitReader(r, mostBytes+1)); err != nil {
		return nil, err
	} else if n > mostBytes {
		return nil, ErrTooLarge
	}
	return body.Bytes(), nil
}
