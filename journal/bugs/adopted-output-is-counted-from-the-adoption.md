# An adopted job's output was counted from the adoption

**Showed.** `resume` asked how many bytes the reader had got, and took the answer for a count since the adoption. So it refused the true count, or dropped bytes.

**Cause.** Positions in held output start at the adoption, and the user's count was taken for one.

**Fix.** For an adopted job a bare count is refused. The message quotes the first bytes that came after the adoption, so that the user can find that place, and give it as `--output-before-adoption`.

**Test.** `tests/bugs/cases/adopted-output-is-counted-from-the-adoption`, and `an_adopted_jobs_count_includes_what_came_before` in `crates/origin`.

**Cost.** One more question for the user, since nothing tells us how much a process wrote before. Matching the end of the old output instead would be a guess wherever lines repeat. A checkpoint holds 64 more bytes for each pipe.
