# Slow misses allocated memory

**Showed.** `miss_cost::a_miss_allocates_nothing` failed now and then on a loaded machine.

**Cause.** A page that has been waited for over a millisecond is copied when it leaves, to tell false sharing from true. Each copy had a new buffer, and under load every page is that slow.

**Fix.** A copy takes the buffer of the one that it replaces.

**Test.** `a_page_that_leaves_again_is_copied_into_the_same_buffer`.
