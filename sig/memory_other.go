//go:build !linux

package sig

func (t *table) allocate(count int) { t.multiples = make([]addend, count) }
