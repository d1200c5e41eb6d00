// Package names makes up the members of local networks and of tests.
package names

import (
	"cmp"
	"fmt"
	"strings"

	"tidewater.example/tidewater/governance"
)

// Auditor is the name of the one founding auditor.
const Auditor = "auditor1"

// Member is a made-up organisation.
type Member struct {
	Name  string
	Class governance.Class
}

// Members returns count members: banks, then shippers, then insurers. Twelve are bank1 to bank5,
// shipper1 to shipper4 and insurer1 to insurer3, and three are one of each class.
func Members(count int) (members []Member) {
	shippers, insurers := count/3, max(1, count/4)
	for class, size := range []int{count - shippers - insurers, shippers, insurers} {
		for i := range size {
			class := governance.Classes[class]
			members = append(members, Member{fmt.Sprintf("%s%d", class, i+1), class})
		}
	}
	return members
}

// Node returns the name of the node with this index, from 0.
func Node(index int) string { return fmt.Sprint("n", index+1) }

// Compare orders names as people expect, with n9 before n10.
func Compare(a, b string) int {
	const digits = "0123456789"
	return cmp.Or(cmp.Compare(strings.TrimRight(a, digits), strings.TrimRight(b, digits)), cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
}
