package gateway

import (
	"errors"
	"log/slog"
	"regexp"
	"strings"
	"testing"
)

func TestAKeyIsLoggedOnlyWhenItStopsOrStartsSigning(t *testing.T) {
	var text strings.Builder
	keys, pulled := NewKeyLog(slog.New(slog.NewTextHandler(&text, nil))), errors.New("pulled")
	for _, err := range []error{nil, pulled, pulled, nil, nil, pulled} {
		keys.Signed(2, err)
		keys.Signed(3, nil)
	}
	const fails = `.*cannot sign.* key=2 cause=pulled\n`
	if !regexp.MustCompile(`^` + fails + `.*signs again" key=2\n` + fails + `$`).MatchString(text.String()) {
		t.Errorf("the log is:\n%s", &text)
	}
}
