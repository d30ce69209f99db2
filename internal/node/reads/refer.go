package reads

import "github.com/shardroot/shardroot/internal/format/httpwire"

// Refer returns the refusal of a question about a key that this node cannot answer. It names the key's other holders.
func (s *Service) Refer(key []byte, why error) error {
	return s.elsewhere(key, nil, httpwire.NotHeld, "%v", why)
}
