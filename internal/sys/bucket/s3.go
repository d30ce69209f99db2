package bucket

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
)

const (
	// MaxObjectBytes is the most that S3 takes in one request.
	MaxObjectBytes = 5 << 30
	usualSilence   = 10 * time.Second
	// idleConnections covers the requests that a restore has under way.
	idleConnections = 64
)

// S3 is a Store in an S3-compatible bucket.
type S3 struct {
	// Silence is how long a request may make no headway, and all pauses are in proportion. A test may lower it before any request.
	Silence time.Duration

	client       *s3.Client
	url          string
	name, prefix string
	onOutage     func(error)
	hasAnswered  atomic.Bool
	putSilence   atomic.Int64 // the time that large puts have been found to need

	mu       sync.Mutex
	toldAt   time.Time        // when onOutage was last called
	witness  string           // the key of the last object that could be read
	suspects map[string]tries // by key, the reads that have failed while others worked
}

// NewS3 sends nothing yet. credential, unless nil, is asked before each request for one that replaces p's.
func NewS3(p Place, credential func() Place) (*S3, error) {
	if err := p.Validate(); err != nil {
		return nil, err
	}
	name, prefix, _ := ParseURL(p.URL)
	s := &S3{Silence: usualSilence, url: strings.TrimSuffix(p.URL, "/"), name: name, prefix: prefix, suspects: map[string]tries{}}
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
		// The library repeats neither a read that breaks off nor a reply that is no listing, so all repeats are ours.
		Retryer:    aws.NopRetryer{},
		APIOptions: []func(*middleware.Stack) error{leaveEncodingUnsigned},
		HTTPClient: pacer{s, awshttp.NewBuildableClient().WithTransportOptions(func(t *http.Transport) {
			// With HTTP/2 the repeat of a stalled request would share its connection.
			t.MaxIdleConnsPerHost, t.IdleConnTimeout, t.ForceAttemptHTTP2 = idleConnections, usualSilence/2, false
		})},
	}
	if p.Endpoint != "" {
		options.BaseEndpoint, options.UsePathStyle = &p.Endpoint, true
	}
	s.client = s3.New(options)
	return s, nil
}

// leaveEncodingUnsigned takes off a header that Google's servers change before they check the signature. A pacer puts it back.
func leaveEncodingUnsigned(stack *middleware.Stack) error {
	_, err := stack.Finalize.Remove("DisableAcceptEncodingGzip")
	return err
}

func (s *S3) String() string { return s.url }

// advice has what to do about the refusals whose own words do not say.
var advice = map[string]string{
	"NoSuchBucket":                 "create it first",
	"AccessDenied":                 "the credential needs s3:ListBucket, s3:GetObject, s3:PutObject and s3:DeleteObject",
	"ExpiredToken":                 "renew the credential, and give it to each archive with 'shardroot set-bucket'",
	"InvalidObjectState":           "a lifecycle rule has moved the object to cold storage",
	"InvalidAccessKeyId":           "check AWS_ACCESS_KEY_ID",
	"SignatureDoesNotMatch":        "check AWS_SECRET_ACCESS_KEY",
	"PermanentRedirect":            "check AWS_REGION",
	"AuthorizationHeaderMalformed": "check AWS_REGION",
	"RequestTimeTooSkewed":         "set this machine's clock",
}

// failed leaves out the library's layers, which would bury the cause.
func (s *S3) failed(doing string, err error) error {
	if refusal, ok := errors.AsType[smithy.APIError](err); ok {
		said := strings.TrimRight(fmt.Sprintf("%.40s: %.200s", refusal.ErrorCode(), refusal.ErrorMessage()), ":. ")
		if hint := advice[refusal.ErrorCode()]; hint != "" {
			said += "; " + hint
		}
		return fmt.Errorf("%v %w %s: %s", s, ErrRefused, doing, said)
	} else if errors.Is(err, errStalled) {
		return fmt.Errorf("%v %w to %s: %w", s, ErrSilent, doing, errStalled)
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
	if err != nil {
		return err
	} else if size > MaxObjectBytes {
		return fmt.Errorf("%s has %d bytes, and a bucket takes at most 5 GiB at once; use a folder", name, size)
	}
	input := &s3.PutObjectInput{
		Bucket: &s.name, Key: new(s.prefix + name), Body: data, ContentLength: &size, ContentMD5: new(base64.StdEncoding.EncodeToString(sum.Sum(nil))),
		IfNoneMatch: ifNoneMatch,
	}
	switch err := s.persist(ctx, "a put", func() error {
		return s.pacePut(ctx, size, func() error {
			_, err := data.Seek(0, io.SeekStart)
			if err == nil {
				_, err = s.client.PutObject(ctx, input)
			}
			return err
		})
	}); {
	case err == nil:
		s.acquit(*input.Key)
		return nil
	case ifNoneMatch != nil && statusOf(err) == http.StatusPreconditionFailed:
		return fmt.Errorf("%s in %v: %w", name, s, ErrExists)
	case ifNoneMatch != nil && (statusOf(err) == http.StatusNotImplemented || codeOf(err) == "NotImplemented"):
		return fmt.Errorf("%v %w conditional puts: %w", s, ErrRefused, errors.ErrUnsupported)
	default:
		return s.failed("a put", err)
	}
}

// List implements Store.
func (s *S3) List(ctx context.Context, folder string) ([]Entry, error) {
	return s.listAfter(ctx, folder, "")
}

// listAfter may give earlier entries too, since not every server heeds the request.
func (s *S3) listAfter(ctx context.Context, folder, after string) ([]Entry, error) {
	prefix := s.prefix
	if folder != "" {
		prefix += folder + "/"
	}
	entries, err := s.list(ctx, prefix, after)
	// Consoles make an empty object to stand for a folder.
	return slices.DeleteFunc(entries, func(e Entry) bool { return e.Name == "" && !e.IsFolder }), err
}

// list returns names without the prefix. It begins again if a later page keeps failing, since the token may be at fault.
func (s *S3) list(ctx context.Context, prefix, after string) (entries []Entry, _ error) {
	err := s.persist(ctx, "a listing", func() (err error) {
		entries, err = s.pages(ctx, prefix, after)
		return err
	})
	return entries, s.failed("a listing", err)
}

// pages makes one try of a listing. A page may have fewer keys than were asked for, or none, and still not be the last.
func (s *S3) pages(ctx context.Context, prefix, after string) (entries []Entry, _ error) {
	request := &s3.ListObjectsV2Input{Bucket: &s.name, Prefix: &prefix, Delimiter: new("/")}
	if after != "" {
		request.StartAfter = new(prefix + after)
	}
	for {
		page, err := s.page(ctx, request)
		for t := new(tries); err != nil; page, err = s.page(ctx, request) {
			if t.fail(); request.ContinuationToken == nil || t.failures == usualTries || !s.again(ctx, t, "a listing", err) {
				return nil, err
			}
		}
		for _, o := range page.Contents {
			entries = append(entries, Entry{Name: strings.TrimPrefix(aws.ToString(o.Key), prefix), Bytes: aws.ToInt64(o.Size), Modified: aws.ToTime(o.LastModified)})
		}
		for _, p := range page.CommonPrefixes {
			entries = append(entries, Entry{Name: strings.TrimSuffix(strings.TrimPrefix(aws.ToString(p.Prefix), prefix), "/"), IsFolder: true})
		}
		if !*page.IsTruncated {
			return entries, nil
		}
		request.ContinuationToken, request.StartAfter = page.NextContinuationToken, nil
	}
}

// page makes one try for a page of a listing. The library takes an empty body, or any other XML, for a last page without keys.
func (s *S3) page(ctx context.Context, request *s3.ListObjectsV2Input) (*s3.ListObjectsV2Output, error) {
	page, err := s.client.ListObjectsV2(ctx, request)
	if err != nil {
		return nil, err
	} else if page.IsTruncated == nil {
		return nil, errors.New("the reply is not one")
	} else if next := aws.ToString(page.NextContinuationToken); *page.IsTruncated && (next == "" || next == aws.ToString(request.ContinuationToken)) {
		return nil, errors.New("the reply does not say where it goes on")
	}
	return page, nil
}

// someKeys makes one try for the first objects that lie under a prefix, at any depth.
func (s *S3) someKeys(ctx context.Context, prefix string, most int32) ([]types.Object, error) {
	page, err := s.page(ctx, &s3.ListObjectsV2Input{Bucket: &s.name, Prefix: &prefix, MaxKeys: &most})
	if err != nil {
		return nil, err
	}
	return page.Contents, nil
}

// Delete implements Store. It does not use DeleteObjects, for which servers differ in the checksums that they take.
func (s *S3) Delete(ctx context.Context, name string) error {
	key := s.prefix + name
	err := s.persist(ctx, "a deletion", func() error {
		_, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.name, Key: &key})
		return err
	})
	if err == nil || codeOf(err) == "NoSuchKey" {
		s.acquit(key)
		return nil
	}
	return s.failed("a deletion", err)
}
