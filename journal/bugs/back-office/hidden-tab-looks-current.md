# A console tab that came back showed old data as current

**Found by** an independent test of the clients, by a model. It was a lead.

**How it showed.** Until its next load had ended, a tab that had been hidden showed what it had before, undimmed.

**Cause.** A hidden tab loads nothing, and only a failed or slow load dimmed the page.

**Fix.** A tab that comes back dims and dates its data, and loads at once.

**Test.** "a tab that comes back dims what it shows until it has an answer", in the console's tests. **Cost.** A moment's dimming.
