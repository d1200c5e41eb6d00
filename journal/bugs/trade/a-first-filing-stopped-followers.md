# A member's first filing of a presentation stopped followers

A node fetches the rows of filed writes only for members that have filed one. But the filing of a presentation or a certification puts the row of its call, and for a member's first filing that row had not been fetched. Followers panicked as they applied it. It was never released.

Those rows are now fetched for every filing. `TestASuccessorThatHasLeftPreviewsItsDrawings` failed without that.
