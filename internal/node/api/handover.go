package api

import "net/http"

// maxRegistryKeyBytes is the most that verify.ParseRegistryKey takes.
const maxRegistryKeyBytes = 2 << 20

// handover takes a registry key that may show the end of the node's root log (B12). It proves itself, so anyone may bring it.
func (s *Server) handover(x *exchange) error {
	key, err := x.readBody(maxRegistryKeyBytes)
	if err == nil {
		err = s.cfg.Handover(key)
	}
	if err == nil {
		x.w.WriteHeader(http.StatusNoContent)
	}
	return err
}
