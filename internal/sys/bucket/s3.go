package bucket

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
)

const (
	// MaxObjectBytes is the most that S3 takes in one request.
	MaxObjectBytes = 5 << 30
	// A request is given up once nothing has come or gone for silence. It is tried so many times, with short pauses.
	silence, attempts, longestPause = 10 * time.Second, 4, 2 * time.Second
	// idleConnections covers the requests that a restore has under way.
	idleConnections = 64
)

// S3 is a Store in an S3-compatible bucket.
type S3 struct {
	client       *s3.Client
	url          string
	name, prefix string
	onOutage     func(error)
}

// WaitOutOutages is for a command, whose work would be lost with one failed request. Call it before the first.
// say is told of each outage.
func (s *S3) WaitOutOutages(say func(error)) { s.onOutage = say }

// NewS3 sends nothing yet. credential, unless nil, is asked before each request for one that replaces p's.
func NewS3(p Place, credential func() Place) (*S3, error) {
	if err := p.Validate(); err != nil {
		return nil, err
	}
	name, prefix, _ := ParseURL(p.URL)
	options := s3.Options{
		Region: p.Region,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			now := p
			if credential != nil {
				now = credential()
			}
			return aws.Credentials{AccessKeyID: now.AccessKeyID, SecretAccessKey: now.SecretAccessKey, SessionToken: now.SessionToken}, nil
		}),
		// Not every server knows the newer checksums, and some pass over them in silence. All check Content-MD5.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
		Retryer: retry.NewStandard(func(o *retry.StandardOptions) {
			// The usual quota of retries would hide the server's own error after an outage.
			o.MaxAttempts, o.MaxBackoff, o.RateLimiter = attempts, longestPause, ratelimit.None
			// These mean that the body was damaged on its way.
			o.Retryables = append(o.Retryables, retry.RetryableErrorCode{Codes: map[string]struct{}{"BadDigest": {}, "XAmzContentSHA256Mismatch": {}}})
		}),
		HTTPClient: awshttp.NewBuildableClient().WithTransportOptions(func(t *http.Transport) {
			t.MaxIdleConnsPerHost, t.IdleConnTimeout, t.DialContext = idleConnections, silence/2, dial
		}),
	}
	if p.Endpoint != "" {
		options.BaseEndpoint, options.UsePathStyle = &p.Endpoint, true
	}
	return &S3{s3.New(options), strings.TrimSuffix(p.URL, "/"), name, prefix, nil}, nil
}

func dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{Timeout: silence}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return impatient{conn}, nil
}

// An impatient connection bounds silences and not whole requests, so an object of any size can cross a slow link.
type impatient struct{ net.Conn }

func (c impatient) Read(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(silence)) // It fails only if the read does too.
	return c.Conn.Read(p)
}

func (c impatient) Write(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(silence))
	return c.Conn.Write(p)
}

func (s *S3) String() string { return s.url }

// advice has what to do about the refusals whose own words do not say.
var advice = map[string]string{
	"NoSuchBucket":                 "create it first",
	"AccessDenied":                 "the credential needs s3:ListBucket, s3:GetObject, s3:PutObject and s3:DeleteObject",
	"InvalidAccessKeyId":           "check AWS_ACCESS_KEY_ID",
	"SignatureDoesNotMatch":        "check AWS_SECRET_ACCESS_KEY",
	"PermanentRedirect":            "check AWS_REGION",
	"AuthorizationHeaderMalformed": "check AWS_REGION",
	"RequestTimeTooSkewed":         "set this machine's clock",
}

// failed leaves out the library's layers, which would bury the cause.
func (s *S3) failed(doing string, err error) error {
	if refusal, ok := errors.AsType[smithy.APIError](err); ok {
		if refusal.ErrorCode() == "NoSuchKey" {
			return fmt.Errorf("%v: %s: %w", s, doing, fs.ErrNotExist)
		}
		said := strings.TrimRight(fmt.Sprintf("%.40s: %.200s", refusal.ErrorCode(), refusal.ErrorMessage()), ":. ")
		if hint := advice[refusal.ErrorCode()]; hint != "" {
			said += "; " + hint
		}
		return fmt.Errorf("%v %w %s: %s", s, ErrRefused, doing, said)
	} else if network, ok := errors.AsType[*url.Error](err); ok {
		return fmt.Errorf("%v %w: %v", s, ErrSilent, network.Err) //nolint:errorlint // It must not pass for a disk's.
	} else if err != nil {
		return fmt.Errorf("%v %w to %s: %v", s, ErrSilent, doing, err) //nolint:errorlint // The same.
	}
	return nil
}

// Put implements Store.
func (s *S3) Put(ctx context.Context, name string, data io.ReadSeeker) error {
	return s.put(ctx, name, data, nil)
}

// Create implements Creator.
func (s *S3) Create(ctx context.Context, name string, data io.ReadSeeker) error {
	return s.put(ctx, name, data, new("*"))
}

func (s *S3) put(ctx context.Context, name string, data io.ReadSeeker, ifNoneMatch *string) error {
	sum := md5.New()
	size, err := io.Copy(sum, data)
	if err == nil {
		_, err = data.Seek(0, io.SeekStart)
	}
	if err != nil {
		return err
	} else if size > MaxObjectBytes {
		return fmt.Errorf("%s has %d bytes, and a bucket takes at most 5 GiB at once; use a folder", name, size)
	}
	_, err = s.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &s.name, Key: new(s.prefix + name), Body: data, ContentLength: &size, ContentMD5: new(base64.StdEncoding.EncodeToString(sum.Sum(nil))),
		IfNoneMatch: ifNoneMatch,
	})
	if refusal, ok := errors.AsType[smithy.APIError](err); ok && (refusal.ErrorCode() == "PreconditionFailed" || refusal.ErrorCode() == "ConditionalRequestConflict") {
		return fmt.Errorf("%s in %v: %w", name, s, ErrExists)
	} else if ok && ifNoneMatch != nil && refusal.ErrorCode() == "NotImplemented" {
		return fmt.Errorf("%v %w conditional puts: %w", s, ErrRefused, errors.ErrUnsupported)
	}
	return s.failed("a put", err)
}

// Open implements Store.
func (s *S3) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	reply, err := s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &s.name, Key: new(s.prefix + name)})
	if err != nil {
		return nil, s.failed("a read of "+name, err)
	}
	return body{reply.Body, s}, nil
}

type body struct {
	io.ReadCloser
	from *S3
}

func (b body) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		err = b.from.failed("the end of a read", err)
	}
	return n, err
}

// List implements Store. A page may have fewer keys than were asked for, or none, and still not be the last.
func (s *S3) List(ctx context.Context, folder string) (entries []Entry, _ error) {
	prefix := s.prefix
	if folder != "" {
		prefix += folder + "/"
	}
	request := &s3.ListObjectsV2Input{Bucket: &s.name, Prefix: &prefix, Delimiter: new("/")}
	for {
		page, err := s.client.ListObjectsV2(ctx, request)
		if err != nil {
			return nil, s.failed("a listing", err)
		} else if page.IsTruncated == nil {
			// The library takes an empty body, or any other page of XML, for a listing of nothing.
			return nil, fmt.Errorf("%v %w to a listing: the reply is not one", s, ErrSilent)
		}
		for _, o := range page.Contents {
			// Consoles make an empty object to stand for a folder.
			if name := strings.TrimPrefix(aws.ToString(o.Key), prefix); name != "" {
				entries = append(entries, Entry{Name: name, Bytes: aws.ToInt64(o.Size), Modified: aws.ToTime(o.LastModified)})
			}
		}
		for _, p := range page.CommonPrefixes {
			entries = append(entries, Entry{Name: strings.TrimSuffix(strings.TrimPrefix(aws.ToString(p.Prefix), prefix), "/"), IsFolder: true})
		}
		if !aws.ToBool(page.IsTruncated) {
			return entries, nil
		}
		// The library's paginator would take this for the end, and a part of a listing must not pass for all of it.
		if next := aws.ToString(page.NextContinuationToken); next == "" || next == aws.ToString(request.ContinuationToken) {
			return nil, fmt.Errorf("%v %w to go on with a listing", s, ErrRefused)
		}
		request.ContinuationToken = page.NextContinuationToken
	}
}

// Delete implements Store. It does not use DeleteObjects, for which servers differ in the checksums that they take.
func (s *S3) Delete(ctx context.Context, name string) error {
	_, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.name, Key: new(s.prefix + name)})
	if err = s.failed("a deletion", err); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
