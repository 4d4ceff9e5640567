# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a batch script takes no step past a stopped run. "If a copy would fail after a success too", its text decides.
# Happens: REGRESSION. A script looks at no status: `RUN >draft; touch done`, then `cp draft out; wc -l <out`. The run stops, the marker is made, and the
#   next submission publishes 30 of 60 lines with 0. So it is if the last line is `test -s out`. 9886dfa4 ended both before the marker.
# Cause: crates/hosts/src/guard/rehearsal/mod.rs:72, `compare`, returns Heeds if the failed copy's status is not 0, before it asks `is_sound`. Both copies
#   fail here, only because `cp` was pretended. Read, and the control fits.
# Fix: Without `is_sound` the verdict is Unknown. Other endings that do it: `echo x >$(mktemp)`, `./just-built`, `[ -n "$V" ] && echo`, `$((8 / $(nproc)))`.
# Control: The last line is `wc -l out`.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
. "$here/stopped.sh"
for last in 'wc -l <out' 'test -s out'; do
  [ -z "${CONTROL:-}" ] || last='wc -l out'
  first "if [ ! -e done ]; then RUN >draft; touch done; fi\ncp draft out\n$last"; again
  ! is_half out || bug "$last: status 0, with $(wc -l <out) of 60 lines"
done
holds "no half of an output"
