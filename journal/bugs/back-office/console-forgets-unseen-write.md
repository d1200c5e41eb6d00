# The console saved a presentation twice

A clerk presented 25% with no file on a slow link, and reloaded while it waited. The old page lives on until the new one has come, so the reply reached a page that nobody
would read. That page removed the write from the browser's store. The new page had no reminder, and she presented again. A second tab did the same.

The console took the arrival of an answer for the clerk's knowledge of it. It did so in four places: a saved write, a final refusal, a filing, and the mark "filed" on a write with a document.
Now no answer changes the store. Only a press on the screen that shows the end does. [The decision](../../decisions/screens-say-what-is-so.md) has the options.

Three more faults lay on the same path:

- Escape just after "Sign and file" dropped the filing in silence, because a second preview came first and stopped if the dialog had closed. That preview is gone, since `for_approval` already keeps the write from being saved.
- The reminder said "approved by key 4" of an approval that was lost. It quoted the preview, which described the entry as it would be. A preview now leaves the approval out.
- "Saved." was shown for a write that a lost copy had saved, because `duplicate` came from the preview and not from the answer.

`endings.test.ts` holds the new page back until the old one has shown the reply, so the overlap is certain.
