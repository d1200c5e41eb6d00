package hsm_test

import (
	"strings"
	"testing"

	"tidewater.example/tidewater/hsm"
	"tidewater.example/tidewater/internal/lab/softhsm"
)

// A token locks itself after a few wrong PINs. Only the token's own verdict is told as "the PIN is wrong".
func TestAPINFileThatEndsInASpace(t *testing.T) {
	token := softhsm.New(t)
	token.Setenv()
	token.URI.Object = "key"
	token.SetPINFile(softhsm.PIN + " \n")
	if _, err := hsm.GenerateKey(token.URI); err == nil || !strings.Contains(err.Error(), "white space, so it was not tried") {
		t.Errorf("the space is not named: %v", err)
	}
}
