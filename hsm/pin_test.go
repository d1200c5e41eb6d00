package hsm_test

import (
	"strings"
	"testing"

	"tidewater.example/tidewater/hsm"
	"tidewater.example/tidewater/internal/lab/known"
	"tidewater.example/tidewater/internal/lab/softhsm"
)

// A token locks itself after a few wrong PINs. Only the token's own verdict is told as "the PIN is wrong".
func TestAPINFileThatEndsInASpace(t *testing.T) {
	token := softhsm.New(t)
	token.Setenv()
	token.URI.Object = "key"
	known.Bug(t, "space-after-pin-costs-a-try", func() error {
		token.SetPINFile(softhsm.PIN + " \n")
		_, err := hsm.GenerateKey(token.URI)
		if err != nil && strings.Contains(err.Error(), "the PIN is wrong") {
			return known.Symptom("the token was given the space: %v", err)
		}
		return err
	})
}
