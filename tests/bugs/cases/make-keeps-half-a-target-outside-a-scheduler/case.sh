# Class: wrong-answer
# Needs: plain use
# Promise: `workflow`, `only-time`: a stop never costs the right answer.
# Happens: With no scheduler, a recipe's run is stopped by SIGTERM. make keeps the half target, and the next make gives 0 with 30 of 60 lines.
#   Natively the tool dies of the signal, and make deletes the target.
# Cause: The launcher exits with 143. The fix of make-keeps-a-stopped-runs-half-target is in the guard, which only a batch script has
#   (crates/hosts/src/guard/mod.rs:45). Read, and the control fits.
# Fix: Die of the signal after a stop, as for ctrl-c-lets-a-script-go-on, or signal a `make` above us everywhere. Over ssh, a shutdown of most nodes and a halt end the run the same way.
# Control: The recipe runs natively.
# Found by: a model that wrote none of the code
# Repeats: 3 of 3 runs; the control holds in 3 of 3
needs make; here=$lib/common build printed-halves
run="$ts run --nodes 2 --job-dir $dir/job --"; [ -z "${CONTROL:-}" ] || run=
printf 'out:\n\texec %s %s/printed-halves %s/go 30 >$@\n' "$run" "$dir" "$dir" >Makefile
make >/dev/null 2>"$dir/err" & make=$!
within 30 grep -q half "$dir/err" || unsure "the program did not start"
kill -TERM "$(pgrep -P $make)"; ends 30 $make || unsure "make did not end"
cat "$dir/err"; touch "$dir/go"; make; status=$?
[ $status = 0 ] || unsure "the second make gave $status"
[ "$(cat out)" = "$(seq 60)" ] || bug "the second make gave 0, with $(wc -l <out) of 60 lines"
holds "the whole output"
