# Class: wrong-answer
# Needs: a testing option
# Promise: `split-pages`: the program cannot tell that a page is split, also through mremap. `copied-mapping`: private mappings follow their files.
# Happens: Under --split-at-random, a thread stores to scratch pages, and moves a private mapping of its own file over them. It then changes the file by pwrite.
#   A page that nothing has stored to keeps the old bytes, and the status is 0.
# Cause: crates/paging/src/splitter/mod.rs:238 `follow` looks at the mapping (`may_follow_file`, `is_late`) before it pins the page for writing, in `prepare` and `convert`.
#   If the mapping is replaced in between, a split that was suggested for the old one counts as a store to the new. Only read. Splits on evidence take the same path.
# Fix: Check the mapping again once the page is pinned, under `while_mapped`, and take no pin for writing on a clean page. Drop suggestions when rights are revoked.
# Control: No --split-at-random.
# Repeats: 3 of 3 runs; the control 2 of 2
build guest
splits=--split-at-random; [ -z "${CONTROL:-}" ] || splits=
out=$("$ts" run -n 3 --placement spread $splits -- "$dir/guest" "$dir") || unsure "the job failed"
[ "$out" = fresh ] || bug "a page that nothing had stored to was $out"
holds "the mappings followed their files"
