package bucket

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"
)

// This file says where a bucket is, and who may use it. Nothing is looked up: no profile, and no metadata service.

const scheme = "s3://"

// IsURL reports whether a name is meant as that of a bucket.
func IsURL(name string) bool { return strings.HasPrefix(name, scheme) }

// A Place is a prefix of a bucket, with a credential for it.
type Place struct {
	URL string `json:"url"` // s3://NAME/PREFIX
	// Endpoint is the server's URL, or empty for Amazon's own.
	Endpoint string `json:"endpoint,omitempty"`
	Region   string `json:"region"`

	AccessKeyID     string `json:"access_key_id"`
	SecretAccessKey string `json:"secret_access_key"`
	SessionToken    string `json:"session_token,omitempty"`
}

// FromEnvironment completes a URL with the variables that Amazon's tools read.
func FromEnvironment(url string, getenv func(string) string) (Place, error) {
	get := func(name string) string { return strings.TrimSpace(getenv(name)) }
	p := Place{
		URL: url, Endpoint: cmp.Or(get("AWS_ENDPOINT_URL_S3"), get("AWS_ENDPOINT_URL")), Region: cmp.Or(get("AWS_REGION"), get("AWS_DEFAULT_REGION")),
		AccessKeyID: get("AWS_ACCESS_KEY_ID"), SecretAccessKey: get("AWS_SECRET_ACCESS_KEY"), SessionToken: get("AWS_SESSION_TOKEN"),
	}
	if p.Endpoint != "" {
		p.Region = cmp.Or(p.Region, "us-east-1") // Other servers mostly have no regions, and expect this one.
	}
	return p, p.Validate()
}

var (
	bucketName = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)
	// These are the characters that no server or proxy treats in its own way.
	prefixPart = regexp.MustCompile(`^[A-Za-z0-9_=-][A-Za-z0-9_.:=-]*$`)
)

// maxPrefixBytes leaves room for the objects' names within S3's 1,024 bytes.
const maxPrefixBytes = 512

// ParseURL returns the bucket's name, and the prefix, which is empty or ends with a slash.
func ParseURL(text string) (name, prefix string, _ error) {
	rest, ok := strings.CutPrefix(text, scheme)
	name, prefix, _ = strings.Cut(rest, "/")
	if !ok || !bucketName.MatchString(name) {
		return "", "", fmt.Errorf("%.200q is not s3://NAME/PREFIX, with a name of 3 to 63 small letters, digits, dots and hyphens", text)
	}
	if prefix == "" {
		return name, "", nil
	}
	prefix = strings.TrimSuffix(prefix, "/")
	for part := range strings.SplitSeq(prefix, "/") {
		if !prefixPart.MatchString(part) || len(prefix) > maxPrefixBytes {
			return "", "", fmt.Errorf("the prefix of %.200q must have at most %d letters, digits and characters of _.:=-, "+
				"with single slashes between its parts, and no part may start with a dot or a colon", text, maxPrefixBytes)
		}
	}
	return name, prefix + "/", nil
}

// IsSameAs reports whether two places differ only in their credentials, or in how they are spelled.
func (p Place) IsSameAs(other Place) bool {
	server := func(p Place) string { return strings.ToLower(strings.TrimRight(p.Endpoint, "/")) }
	return strings.TrimSuffix(p.URL, "/") == strings.TrimSuffix(other.URL, "/") && server(p) == server(other)
}

// Validate returns what keeps p from being used.
func (p Place) Validate() error {
	if _, _, err := ParseURL(p.URL); err != nil {
		return err
	}
	switch u, err := url.Parse(p.Endpoint); {
	case p.AccessKeyID == "" || p.SecretAccessKey == "":
		return fmt.Errorf("%s needs a credential: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", p.URL)
	case p.Region == "":
		return fmt.Errorf("%s needs AWS_REGION, or AWS_ENDPOINT_URL if the server is not Amazon's", p.URL)
	case p.Endpoint != "" && (err != nil || u.Host == "" || u.User != nil || u.Scheme != "http" && u.Scheme != "https"):
		return errors.New("AWS_ENDPOINT_URL must be like https://HOST or http://HOST:PORT, without a password")
	}
	return nil
}
