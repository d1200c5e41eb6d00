package entry

import (
	"fmt"
	"strings"
	"time"
)

// DescribeDuration gives a length of time in words, to the millisecond, such as "1 day 12 hours".
func DescribeDuration(d time.Duration) string {
	units := []struct {
		name   string
		length time.Duration
	}{{"day", 24 * time.Hour}, {"hour", time.Hour}, {"minute", time.Minute}, {"second", time.Second}, {"millisecond", time.Millisecond}}
	var parts []string
	for _, unit := range units {
		switch count := int64(d / unit.length); count {
		case 0:
		case 1:
			parts = append(parts, "1 "+unit.name)
		default:
			parts = append(parts, fmt.Sprintf("%d %ss", count, unit.name))
		}
		d %= unit.length
	}
	if len(parts) == 0 {
		return "no time"
	}
	return strings.Join(parts, " ")
}
