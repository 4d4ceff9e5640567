# A page was never split if its misses were slow

**Showed.** `hot_pages::unaligned_stores_do_not_spread_a_split_through_an_array` failed now and then on a busy host. It split no page in 2 of 120 runs
at a load of 60, and in 24 of 24 beside three busy loops a core. So did 13fc655.

**Cause.** One wait counts for at most 2 ms, since it may be for a node that was paused. But the sum leaked by 5% of all of that wait. So when a miss took
40 ms, threads that did nothing but wait never added up to a trial.

**Fix.** What does not count of a wait does not leak either. Beside the same loops, 20 of 20 runs pass. The test is unchanged.

**Test.** `a_page_is_split_however_long_each_miss_takes`, in `crates/policy`, and the one above.
