# `pages-unmapped-in-a-conversion-leave-records`

**Found by** a model that checked the changed tests.

**Showed.** pages of 4,000 extents are split and unmapped, at ever new addresses. The directory keeps growing, outside the nodes' budgets.

**Cause.** a page that is unmapped while it is being split or joined leaves a record of its extent. Only read.

**Open.** One fix was built: to look at the node's rights again just before a conversion sends for its page. It changed nothing, with 93 to 170 entries left in five runs, against 103 to 150.
So the request is probably under way already when the page is unmapped. To discard such a page afterwards would race with a new mapping there, unless the authority held those addresses meanwhile, and a cut waited for that.

**Test.** `tests/bugs/cases/pages-unmapped-in-a-conversion-leave-records`.
