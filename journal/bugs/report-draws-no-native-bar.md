# report-draws-no-native-bar

**Showed:** `a_report_names_the_hot_page_and_lock_and_a_browser_shows_it` failed now and then, in two ways.

**Causes.** If no sample of a short run finds a thread idle or getting on, the estimate of the native time is 0, and its bar had no width.
And the test's program fought over the lock's page nearly as much as over the counter's, so that in 1 run of 80 the report rightly named the lock's first.

**Fix.** That bar is at least 2 pixels wide. The test's program holds its lock for longer, and runs until the counter has been waited for for 3 s. What is asserted of the report is unchanged.

**Test:** the same one, which now always measures the bar at a width of 0, and so fails every time without the fix.
That no longer showed that the bar has any length of its own, so `the_native_times_bar_has_its_length` does.

**Reviewed.** It passed over 50 times on a busy host, most of them at a high priority. The counter's page was then waited for over 12 times as long as any other.
