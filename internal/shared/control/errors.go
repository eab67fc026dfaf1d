package control

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"

	"holdfast/internal/shared/httpjson"
)

// ErrNotForProxies is the answer to a proxy that asks for what takes the cluster's secret.
var ErrNotForProxies = errors.New("this takes the cluster's secret, and a proxy's credential will not do; run it on a database host")

// ErrNotServing is the answer of an agent that may not speak for the primary.
var ErrNotServing = errors.New("this node is not serving as the primary")

// finalErrors are those that no retry can mend, by their HTTP status.
var finalErrors = map[int]error{
	http.StatusGone:             ErrNoEvidence,
	http.StatusConflict:         ErrNoDatabase,
	http.StatusUnauthorized:     ErrUnproven,
	http.StatusFailedDependency: ErrNoDirectory,
	http.StatusForbidden:        ErrNotForProxies,
}

// StatusOf returns the HTTP status with which an error travels.
func StatusOf(err error) int {
	for status, final := range finalErrors {
		if errors.Is(err, final) {
			return status
		}
	}
	return http.StatusServiceUnavailable
}

// IsFinal reports whether no retry can mend the error.
func IsFinal(err error) bool { return StatusOf(err) != http.StatusServiceUnavailable }

// remoteError is an agent's refusal.
type remoteError struct {
	text  string
	cause error
}

func (e *remoteError) Error() string { return e.text }
func (e *remoteError) Unwrap() error { return e.cause }

// ErrWrongVersion means that an agent speaks another version of the protocol.
var ErrWrongVersion = errors.New("the agent is of another release of holdfast")

// RefuseVersion answers the requests that no handler of this version takes.
func RefuseVersion(w http.ResponseWriter, r *http.Request) {
	const text = "%v: it speaks version %s of the protocol, and was asked for %q; run one release on every proxy and agent"
	http.Error(w, fmt.Sprintf(text, ErrWrongVersion, Version, r.URL.Path), http.StatusNotImplemented)
}

// ErrWrongSecret means that an agent's certificate comes from another secret.
var ErrWrongSecret = errors.New("the agent has a different cluster secret")

// errNoCertificate is the alert certificate_required.
const errNoCertificate = tls.AlertError(116)

// Explain turns an agent's refusal, or a failure of TLS, into one of this package's errors if it is one.
func Explain(err error) error {
	if r, ok := errors.AsType[*httpjson.Refusal](err); ok {
		switch r.Status {
		case http.StatusNotFound: // it has mounted only its own version
			return fmt.Errorf("%w: it does not speak version %s of the protocol; run one release on every proxy and agent", ErrWrongVersion, Version)
		case http.StatusNotImplemented:
			return &remoteError{r.Text, ErrWrongVersion}
		}
		return &remoteError{r.Text, finalErrors[r.Status]}
	}
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return ErrWrongSecret
	}
	// The agent is the cluster's, and has asked for no certificate of the kind that we have.
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Err.Error() == errNoCertificate.Error() {
		return fmt.Errorf("%w: it does not know a proxy's credential; run one release on every proxy and agent", ErrWrongVersion)
	}
	return err
}
