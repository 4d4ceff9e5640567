# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `same-command`: it gives the answer to things as they are, or is refused.
# Happens: a job counts the lines of its `<` file, and is killed before its first checkpoint. Its script is then mended to read the header first, and given
#   again. The job starts afresh, but counts the header too. The status is 0.
# Cause: redirections were compared only if the job had a checkpoint. Without one, the input was moved back to where the first launcher had found it.
# Control: the script is not mended.
# Found by: `scripts/campaign-reruns`, at seed 20271279
printf 'header\none\ntwo\n' >table
cat >../tool <<'END'
@lines = <STDIN>; print STDERR "waiting\n"; select undef, undef, undef, 0.01 until -e "../go"; print scalar @lines;
END
command=("$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl ../tool)
"${command[@]}" <table >out 2>"$dir/err" & job=$!
within 30 grep -q waiting "$dir/err" || unsure "the job did not start"
kill -KILL $job; wait $job; touch ../go
want=3
{
  [ -n "${CONTROL:-}" ] || { read -r _; want=2; }
  timeout 60 "${command[@]}" >out; status=$?
} <table
[ "$status${CONTROL:-}" != 125 ] || holds "refused"
[ "$status:$(cat out)" = "0:$want" ] || bug "status $status, and $(cat out) lines in place of $want"
holds "$want lines"
