package trail

import (
	"slices"
	"testing"

	"tidewater.example/tidewater/merkle"
)

func TestAPathShowsTheRootsOfEarlierTrees(t *testing.T) {
	var tree merkle.Tree
	for size := uint64(1); size <= 40; size++ {
		tree.Append(merkle.Hash{byte(size)})
		for position := range size {
			path, err := merkle.ProveInclusion(&tree, position, size)
			marks := OnPath(merkle.Hash{byte(position + 1)}, position, size, path)
			if err != nil || marks.Newest().Size != position+1 {
				t.Fatalf("position %d of %d gives %v (%v)", position, size, marks, err)
			}
			for _, mark := range marks {
				if root, _ := merkle.Root(&tree, mark.Size); mark != Mark(merkle.Prefix{Size: mark.Size, Root: root}) {
					t.Fatalf("position %d of %d gives a wrong mark at %d", position, size, mark.Size)
				}
			}
		}
	}
}

// Each cursor knows only the marks of the one before, and the end of its own page.
func TestMarksGrowOldThoughEachCursorIsMadeFromTheLast(t *testing.T) {
	const page, pages = 1000, 100_000
	var marks Trail
	for size := uint64(page); size <= page*pages; size += page {
		marks = append(marks, merkle.Prefix{Size: size}).Few()
		for lost := uint64(page); lost < size; lost *= 2 {
			if undone := size - marks.UpTo(size-lost).Newest().Size; undone > 16*lost || len(marks) > FewMarks {
				t.Fatalf("at %d a loss of %d entries undoes %d, with %d marks", size, lost, undone, len(marks))
			}
		}
	}
}

func FuzzParseMarks(f *testing.F) {
	f.Add(grown(7, 5000).Through(4000).Few().Text())
	f.Fuzz(func(t *testing.T, text string) {
		marks, err := ParseMarks(text)
		if err != nil {
			return
		}
		if again, err := ParseMarks(marks.Text()); err != nil || !slices.Equal(again, marks) || len(marks.UpTo(marks.Newest().Size)) != len(marks) {
			t.Errorf("%v comes back as %v (%v)", marks, again, err)
		}
	})
}
