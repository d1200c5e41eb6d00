package bucket_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestARefusalThatIsNotOfTheCredentials(t *testing.T) {
	for _, code := range []string{"RequestTimeTooSkewed", "InvalidObjectState"} {
		b := behind(t, func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "<Error><Code>"+code+"</Code></Error>", http.StatusForbidden)
		})
		if said := fmt.Sprint(b.Read(t.Context(), "packs/a", make([]byte, 1), 0)); !strings.Contains(said, code) || strings.Contains(said, "credentials") {
			t.Errorf("%s gives: %s", code, said)
		}
	}
}
