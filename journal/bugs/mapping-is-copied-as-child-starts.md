# A small mapping became a copy just as a child started

**Showed.** One thread started a child while another made much use of a small mapped file. The program missed half of the child's writes to it.

**Cause.** The review of a direct file looked for children, then searched `/proc`, which is slow, and then made the file a copy.
A child that began during the search found the file still direct, and so did nothing.

**Fix.** The review looks again under the lock that it holds while it makes the change, and a new child lists the copies under that lock.

**Test.** `tests/bugs/cases/mapping-is-copied-as-child-starts`.
