package bucket_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"tidewater.example/tidewater/internal/lab/known"
)

func TestARefusalThatIsNotOfTheCredentials(t *testing.T) {
	for _, code := range []string{"RequestTimeTooSkewed", "InvalidObjectState"} {
		b := behind(t, func(w http.ResponseWriter, _ *http.Request) {
			http.Error(w, "<Error><Code>"+code+"</Code></Error>", http.StatusForbidden)
		})
		known.Bug(t, "bucket-refusals-blame-credentials", func() error {
			switch said := fmt.Sprint(b.Read(t.Context(), "packs/a", make([]byte, 1), 0)); {
			case !strings.Contains(said, code):
				return fmt.Errorf("the read does not name %s: %s", code, said)
			case strings.Contains(said, "refuses the credentials"):
				return known.Symptom("%s", said)
			}
			return nil
		})
	}
}
