# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `only-time`: a lost node never costs the right answer.
# Happens: The program writes `reads=` to a pipe on standard error, and a worker is killed before the line ends. The reader gets that start twice.
needs perl; . "$here/turns.sh"
mkfifo "$dir/pipe"; cat "$dir/pipe" >"$dir/err" & reader=$!
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl -e '
  sub await { select undef, undef, undef, .02 until -e "../signs/$_[0]" }
  warn "one\n"; await "one"; syswrite STDERR, "reads="; await "count"; warn "100\n"' 2>"$dir/pipe" & job=$!
save_at one; pass one; at reads=
kill_worker
pass count; finish; ends 30 $reader || unsure "the pipe did not end"
[ "$(grep -o reads= "$dir/err" | wc -l)" = 1 ] || bug "status 0, and the reader has the start of the line twice"
holds "the reader has the line once"
