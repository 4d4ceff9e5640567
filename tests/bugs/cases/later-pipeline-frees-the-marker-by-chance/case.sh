# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a script that would end with 0 is ended before any step that a success would have led to as well.
# Happens: REGRESSION. A script that looks at no status has `RUN >draft; touch done`, and later any pipeline. Now and then the marker is made after a stop, and
#   the next submission publishes 30 of 60 lines with 0. 9886dfa4 always ended it first.
# Cause: crates/hosts/src/guard/rehearsal/stage.rs, `follow`, notes the steps of a copy's children as they happen to come, so two copies have a pipeline's
#   commands in different orders. mod.rs:85, `shared`, stops there, and all before it is `own`. Read, and the control fits.
# Fix: Order the steps by the tree of forks, and not by time. The same for `a & b & wait`, `xargs -P` and `make -j`.
# Control: The same commands, one after another.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
. "$here/stopped.sh"
last='cat draft | sort -n | uniq | tee out | wc -l'; [ -z "${CONTROL:-}" ] || last='cat draft >a; sort -n a >b; uniq b >out; wc -l out'
for try in {1..20}; do
  first "if [ ! -e done ]; then RUN >draft; touch done; fi\n$last"
  [ -e "done" ] || continue
  again; ! is_half out || bug "at try $try: status 0, with $(wc -l <out) of 60 lines"
done
holds "no marker in 20 tries"
