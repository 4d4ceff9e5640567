# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `open-readers`: after a recovery, the reader of a file that the job is still writing gets the right bytes, or the job halts.
# Happens: A job makes a file by a name that differs in each run, renames it and goes on writing. Another process opens it. After a recovery nothing says
#   which file is that one. The reader gets a part and a clean end, and the status is 0.
# Control: Nobody has it open. Then the job must finish.
needs perl
. "$here/turns.sh"
script='sub meet { print STDERR "$_[0]\n"; select undef, undef, undef, .02 until -e "../signs/$_[0]" }
  meet "one"; $name = -e "../signs/again" ? "b" : "a"; open OUT, ">$name" or die; syswrite OUT, "one\n"; rename $name, "final"; meet "two"; syswrite OUT, "two\n"'
: >"$dir/err"
"$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h -- perl -e "$script" >"$dir/out" 2>"$dir/err" & job=$!
save_at one; pass one; at two
[ -n "${CONTROL:-}" ] || exec 5<final
pass again; kill_worker; pass two
ends 40 $job || unsure "the job did not end"
if [ -z "${CONTROL:-}" ]; then
  [ $status = 125 ] && grep -q 'final from before a recovery open' "$dir/err" || bug "status $status, and the reader got: $(xargs <&5)"
  exec 5<&-; resume; ends 40 $job
fi
[ "$status $(xargs <final)" = "0 one two" ] || bug "status $status in the end: $(tail -n 1 "$dir/err")"
holds "no reader got a part in silence"
