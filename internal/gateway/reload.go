package gateway

import (
	"fmt"

	"slipstream/internal/configerror"
	"slipstream/internal/hba"
	"slipstream/internal/textfile"
)

// loadFiles reads the TLS certificate and the host rules that the configuration names.
func (s *Server) loadFiles() (err error) {
	config := s.config
	if s.certificate, err = textfile.NewCertificateReloader(config.Logger, config.TLSCertFile, config.TLSKeyFile); err != nil {
		return configerror.Wrap(err)
	}
	if s.routers.token, err = textfile.NewTokenReloader(config.Logger, config.Routers.TokenFile); err != nil {
		return fmt.Errorf("%w: --router-token-file: %w", configerror.ErrInvalid, err)
	}
	if config.HBAFile != "" {
		if s.hostRules, err = textfile.NewReloader(config.Logger, func() ([]hba.Rule, error) { return hba.ReadFile(config.HBAFile) }); err != nil {
			return fmt.Errorf("%w: read --hba-file: %w", configerror.ErrInvalid, err)
		}
	}
	return nil
}
