package bulk

import (
	"fmt"
	"slices"

	"tidewater.example/tidewater/document"
	"tidewater.example/tidewater/trade"
)

var noChecksum document.Checksum

// refuseRivals refuses every item whose number another has too, since nothing tells which is the bill. An item at fault
// counts, since it may be the one. Items that are the very same write are no rivals, and give one bill.
func refuseRivals(items []*Item) {
	byNumber := make(map[string][]*Item, len(items))
	for _, item := range items {
		for _, number := range item.numbers {
			if number, err := trade.NormalizeNumber(number); err == nil {
				byNumber[number] = append(byNumber[number], item)
			}
		}
	}
	for number, group := range byNumber {
		rivals := rivalsIn(group, (*Item).isSameWrite)
		for i, item := range group {
			if rivals != nil {
				item.object(fmt.Errorf("%s has the number %s too, so neither is issued: keep only the one that is the bill", rivals[i].Place, number))
			} else if item != group[0] {
				item.repeats = group[0]
			}
		}
	}
}

func (item *Item) isSameWrite(other *Item) bool {
	a, b := item.Bill, other.Bill
	return item == other || item.Err == nil && other.Err == nil && item.Version == other.Version &&
		a.File.Checksum == b.File.Checksum && a.Holder == b.Holder && a.Endorsee == b.Endorsee && a.Straight == b.Straight
}

// refuseCopies refuses the lines of a manifest that would make several bills of one document.
func refuseCopies(items []*Item) {
	byContent := map[document.Checksum][]*Item{}
	for _, item := range items {
		if item.checksum != noChecksum && item.Bill.Number != "" {
			byContent[item.checksum] = append(byContent[item.checksum], item)
		}
	}
	for _, group := range byContent {
		for i, twin := range rivalsIn(group, func(a, b *Item) bool { return a.Bill.Number == b.Bill.Number }) {
			group[i].object(fmt.Errorf("%s has the same content under another number, so neither is issued: keep only the one that is the bill", twin.Place))
		}
	}
}

// rivalsIn returns, for each item of a group, one that is not the same as it. It returns nil if all are the same.
func rivalsIn(group []*Item, same func(a, b *Item) bool) (rivals []*Item) {
	differs := slices.IndexFunc(group, func(item *Item) bool { return !same(item, group[0]) })
	if differs < 0 {
		return nil
	}
	for _, item := range group {
		if same(item, group[0]) {
			rivals = append(rivals, group[differs])
		} else {
			rivals = append(rivals, group[0])
		}
	}
	return rivals
}
