//go:build !linux

package deathwatch

// Start returns no watch: only Linux needs one.
func Start(func(error)) (*Watch, error) { return nil, nil } //nolint:nilnil // a nil Watch does nothing
