# `childs-maps-list-what-it-has-unmapped`

**Found by** a model that read the code. It was among the known issues, with no case.

**Showed.** Just after a `fork`, the child unmaps a page, and still finds it in `/proc/self/maps`.

**Cause.** A child that is being played uses its parent's memory, so what it unmaps is only made inaccessible.

**Fix.** It is also marked as hidden until the parent goes on, and the files in `/proc` leave it out.

**Cost.** None.

**Test.** `tests/bugs/cases/childs-maps-list-what-it-has-unmapped`.
