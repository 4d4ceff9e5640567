# Class: wrong-answer
# Promise: `standby`: a standby halts if others empty the job's output.
# Happens: a guard for `standby-halts-when-a-command-rewrites-the-output`. A command of the job's has opened the output by its name, to rewrite it or to add to it.
#   Another process empties it in the midst of that. The standby must not give status 0.
# Limit: 200
needs perl
for how in '>' '>>'; do
  rm -rf "$dir/job" "$dir/gate" "$dir/more" "$dir/begun"
  command="exec 3$how out; echo c >&3; touch $dir/begun; until [ -e $dir/more ]; do sleep .1; done; echo d >&3"
  program='$| = 1; print "b\na\n"; warn "ready\n"; select undef, undef, undef, 0.02 until -e $ARGV[0]; exit(system("sh", "-c", $ARGV[1]) != 0)'
  : >"$dir/err"
  "$ts" run --nodes 2 --job-dir "$dir/job" -- perl -e "$program" "$dir/gate" "$command" >out 2>"$dir/err" & job=$!
  within 60 grep -q ready "$dir/err" && checkpoint || unsure "no checkpoint"
  kill -9 $job; ends 10 $job
  touch "$dir/gate"
  "$ts" resume "$dir/job" --standby >>out 2>"$dir/err" & job=$!
  within 60 test -e "$dir/begun" || unsure "the command did not begin: $(cat "$dir/err")"
  : >out; touch "$dir/more"
  ends 60 $job || bug "the standby did not end"
  [ $status = 125 ] && grep -q "has emptied or changed" "$dir/err" || bug "with $how it gave $status, and the output is '$(tr -d '\0' <out | xargs)'"
done
holds "the standby halted"
