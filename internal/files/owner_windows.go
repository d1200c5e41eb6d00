package files

// leaveToOwner has nothing to do, since a new file takes its folder's access rules.
func leaveToOwner(string) {}
