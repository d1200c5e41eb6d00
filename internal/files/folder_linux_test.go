package files

import "testing"

func TestAFolderThatCannotBeSyncedIsNoError(t *testing.T) {
	if err := SyncDir("/proc/self"); err != nil { // It gives EINVAL, as some shares do.
		t.Error(err)
	}
	if SyncDir("/proc/self/missing") == nil {
		t.Error("a missing folder was synced")
	}
}
