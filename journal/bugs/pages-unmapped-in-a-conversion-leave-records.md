# `pages-unmapped-in-a-conversion-leave-records`

**Found by** a model that checked the changed tests.

**Showed.** pages of 4,000 extents are split and unmapped, at ever new addresses. The directory keeps growing, outside the nodes' budgets.

**Cause.** a page that is unmapped while it is being split or joined leaves a record of its extent. Only read.

**Open.** No fix has been tried yet.

**Test.** `tests/bugs/cases/pages-unmapped-in-a-conversion-leave-records`.
