package governance

import "testing"

// A feature that the table forgets would be in every version, and so change what old entries do.
func TestEachFeatureHasAFirstVersion(t *testing.T) {
	for f := Feature(1); f < featuresEnd; f++ {
		if f.In(1) || !f.In(MaxApplyVersion) || f.Version() < (f-1).Version() {
			t.Errorf("feature %d begins with version %d", f, f.Version())
		}
	}
}
