package rules

// MemberSet has a bit for each of the first 63 members in the roster. A member's place there never changes.
type MemberSet uint64

// Others stands in a MemberSet for any names that have no bit.
const Others MemberSet = 1 << 63

// MemberAt returns the set of the member at a place in the roster.
func MemberAt(place int) MemberSet { return 1 << min(place, 63) }
