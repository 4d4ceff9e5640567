# Class: wrong-answer
# Needs: plain use
# Promise: no-known-wrong: where a guess could give a wrong answer, the job halts or is refused.
# Happens: for each chromosome, a tool uses the file `mask` if that is there. It keeps its results in memory until its end. It is stopped in the first, the
#   mask is added, and the command is given again. It ends with status 0, and only one chromosome is masked.
# Cause: a thread that had read and written nothing since its look was taken to be waiting for the file.
# Control: the mask is not added.
# Found by: the model that was fixing rerun-takes-an-optional-input-for-an-awaited-file
cat >../tool <<'END'
for $part (1, 2) {
  push @results, -e "mask" ? "masked" : "unmasked"; print STDERR "working\n";
  until ((times)[0] > 3) { $sum += $_ for 1 .. 100000 }
}
print "@results\n";
END
command=("$ts" run --nodes 2 --job-dir "$dir/job" -- perl ../tool)
"${command[@]}" >out 2>"$dir/err" & job=$!
within 30 grep -q working "$dir/err" || unsure "the job did not start"
kill -TERM $job; ends 30 $job && [ $status = 143 ] && grep 'stopped at' "$dir/err" || unsure "the job did not stop"
want='unmasked unmasked'; [ -n "${CONTROL:-}" ] || { touch mask; want='masked masked'; }
timeout 60 "${command[@]}" >out; status=$?
[ "$status${CONTROL:-}" != 125 ] || holds "refused or halted"
[ "$status:$(cat out)" = "0:$want" ] || bug "status $status, and the answer is: $(cat out)"
holds "$want"
