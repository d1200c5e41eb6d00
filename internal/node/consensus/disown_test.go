package consensus

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/entry"
)

// A full tail has about 290,000 checkpoints. The other voters share so many of them, and disown the lowest asked one past those.
func TestFiveRoundsOfQuestionsDropAnyStory(t *testing.T) {
	whole, root := make([]*checkpoint, 290_000), &entry.Root{Term: 1}
	for i := range whole {
		whole[i] = &checkpoint{Checkpoint: entry.Checkpoint{Size: uint64(i + 1)}, root: root}
	}
	for shared := 0; shared < len(whole); shared += 1 + shared/1000 {
		story := whole
		for round := 1; len(story) > shared; round++ {
			if round > 5 {
				t.Fatalf("five rounds leave %d checkpoints, of which %d are shared", len(story), shared)
			}
			marks := spreadMarks(story)
			lowest := slices.IndexFunc(marks, func(m entry.Mark) bool { return m.Size > uint64(shared) })
			story = story[:marks[lowest].Size-1]
		}
		if len(story) != shared {
			t.Fatalf("%d checkpoints are left of %d shared ones", len(story), shared)
		}
	}
}
