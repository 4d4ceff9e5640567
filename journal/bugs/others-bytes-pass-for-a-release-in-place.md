# Others' bytes passed for a release to a log

**Showed.** The launcher is killed just before it writes `1` to a log. The requeued script prints a line that starts as the release does, or, where
the log ends just before a page does, as its first byte does. That is taken for the program's, which is never written, and the job exits 0.

**Cause.** `streams/log.rs` trusts a match at the expected place however short it is, both of a whole write and of a torn one (`part_of`).
It came with the search of the log: b3363f6 halts and asks.

**Fix.** Only a whole piece of 4 KiB, or its absence, counts as knowledge. A shorter match halts the job, which asks for the count. So a launcher that is killed in the instant after a short write needs `resume --output-received`, as it did before the log was searched.

**Test.** `tests/bugs/cases/others-bytes-pass-for-a-release-in-place`.
