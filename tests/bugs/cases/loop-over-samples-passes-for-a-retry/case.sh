# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a script that would end with 0 is ended before any step that a success would have led to as well.
# Happens: REGRESSION. `for s in a b; do [ -e $s.done ] && continue; SAMPLE=$s bash step; touch $s.done; done`. Sample a stops, and a.done is made.
#   The next submission skips a, and gives 0 with half of it. 9886dfa4 ended the script before the marker.
# Cause: crates/hosts/src/guard/rehearsal/step.rs:54, `repeats`, takes the next turn for a retry, since only a variable differs. Then mod.rs:86, `back`, frees
#   every step before it, although the copy that was told 0 "comes back" just the same. Read, and the control fits.
# Fix: A coming back counts only if the successful copy lacks it. The same for a loop that rewrites a configuration file,
#   and for `RUN; touch done; qsub $0`.
# Control: The sample is also a word of the command.
# Repeats: 3 of 3 runs; the control holds in 3 of 3
. "$lib/common/batch.sh"; needs perl
echo 'open STDOUT, ">$ENV{SAMPLE}.out"; $| = 1; print "$_\n" for 1..30; mkdir "../waiting";
  select undef, undef, undef, 0.01 until -e "../go" or $ENV{SAMPLE} eq "b"; print "$_\n" for 31..60' >"$dir/tool"
echo "tessellate run --job-dir $dir/job-\$SAMPLE -- perl $dir/tool" >"$dir/step"
cat >"$dir/script" <<END
for s in a b; do
  if [ ! -e \$s.done ]; then
    SAMPLE=\$s bash $dir/step ${CONTROL:+\$s}
    touch \$s.done
  fi
done
END
qsub bash "$dir/script"
within 30 test -d ../waiting && ln -s job-a "$dir/job" && kill -USR1 "$(status 's["launcher_pid"]')" || unsure "the job did not start: $(cat "$err")"
finish; touch ../go; qsub bash "$dir/script"; finish
[ $status != 0 ] || seq 60 | cmp - a.out || bug "status 0, with $(wc -l <a.out) of 60 lines"
holds "status $status, and no half of an output"
