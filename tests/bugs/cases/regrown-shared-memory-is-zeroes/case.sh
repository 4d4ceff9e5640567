# Class: wrong-answer
# Needs: plain use
# Promise: `as-linux`: a partial call differs only as noted, and a use that cannot be honoured fails. `no-lost-store`.
# Happens: mremap shrinks a shared anonymous mapping, and grows it again. On Linux the memory outlives the view, and has its stores. Here it is zeroes, with status 0.
# Cause: crates/linux/src/memory/remap.rs `mremap` unmaps the tail, which discards it, and `grow_in_place` and `relocate` map fresh zeroes. Only read.
# Fix: Refuse to grow a shared anonymous mapping, in `check_growth`. On Linux that can only bring back old pages, or give SIGBUS. System V segments may be the same.
# Control: The mapping keeps its size.
# Repeats: 3 of 3 runs; the control 3 of 3
build guest
[ "$("$dir/guest" ${CONTROL:+whole})" = 7 ] || unsure "it fails natively too"
out=$(timeout 30 "$ts" run -n 2 -- "$dir/guest" ${CONTROL:+whole} 2>"$dir/err")
case $?:$out in
  0:7) holds "the stores are there" ;;
  0:*) bug "status 0, but a byte that was 7 reads $out" ;;
esac
grep 'mremap: .* not supported' "$dir/err" && holds "it is refused"
unsure "the job failed in another way"
