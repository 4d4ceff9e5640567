# Class: wrong-answer
# Promise: `no-known-wrong`: where a guess could give a wrong answer, the job halts or is refused.
# Happens: A tool looks for an optional mask before each few milliseconds of work, and keeps its results in memory. The mask is added during a stop. The same command uses it for only the rest.
# Cause: A thread counted as computing only if one turn between two looks took 1 s. The limit was so high because our own work on its calls counted too.
needs perl
cat >../tool <<'END'
until (-e "mask" && ++$masked > 100) {
  $unmasked++ unless $masked;
  my $until = (times)[0] + .02; until ((times)[0] > $until) { $sum += $_ for 1 .. 100000 }
  print STDERR "working\n" if $unmasked == 30;
}
print $unmasked + 0, " unmasked\n";
END
command=("$ts" run --nodes 2 --job-dir "$dir/job" -- perl ../tool)
"${command[@]}" >out 2>"$dir/err" & job=$!
within 40 grep -q working "$dir/err" || unsure "the job did not start"
kill -TERM $job; ends 30 $job && [ $status = 143 ] && grep 'stopped at' "$dir/err" || unsure "the job did not stop"
touch mask
timeout 60 "${command[@]}" >out 2>"$dir/err"; status=$?
[ $status != 125 ] || holds "$(tail -n 1 "$dir/err")"
[ "$status:$(cat out)" = "0:0 unmasked" ] || bug "status $status, and the answer is: $(cat out)"
holds "all is masked"
