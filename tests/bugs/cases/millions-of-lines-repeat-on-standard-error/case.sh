# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a lost node never costs the right answer.
# Happens: The program writes 2 million lines, or 80 MB, to a pipe on standard error. A worker is killed, and the reader gets many of them twice.
# Control: No worker is killed.
# Limit: 300
needs perl; . "$here/turns.sh"
mkfifo "$dir/pipe"; cat "$dir/pipe" >"$dir/err" & reader=$!
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl -e '
  sub meet { warn "$_[0]\n"; select undef, undef, undef, .02 until -e "../signs/$_[0]" }
  meet "one";
  for $batch (1000..2999) { print STDERR join "", map "read $batch.$_ is too short to be of use\n", 1000..1999 }
  meet "two"' 2>"$dir/pipe" & job=$!
save_at one; pass one; at two
[ -n "${CONTROL:-}" ] || kill_worker
pass two
ends 120 $job && [ $status = 0 ] && ends 30 $reader || unsure "the job did not end with 0: $(tail -n 1 "$dir/err")"
count=$(grep -c ^read "$dir/err")
[ "$count" = 2000000 ] || bug "status 0, and the reader has $count lines of 2000000"
holds "the reader has each line once"
