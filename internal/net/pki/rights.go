package pki

import (
	"fmt"
	"strings"
)

// Rights says what a publisher may write, to explain a refusal.
func (id Identity) Rights() string {
	verb, keys := "write", "any key"
	if id.CreateOnly {
		verb = "create, and not change or delete,"
	}
	if len(id.Prefixes) > 0 {
		quoted := make([]string, len(id.Prefixes))
		for i, prefix := range id.Prefixes {
			quoted[i] = fmt.Sprintf("%q", prefix)
		}
		keys = "only keys that start with " + strings.Join(quoted, ", ")
	}
	return fmt.Sprintf("%s may %s %s", id.Name, verb, keys)
}

// WhyForbidden explains the refusal of a write, which id's rights may or may not allow.
func (id Identity) WhyForbidden(allowed bool) string {
	if allowed {
		return fmt.Sprintf("the certificate of %s allows this, so it has probably been revoked", id.Name)
	}
	return id.Rights()
}
