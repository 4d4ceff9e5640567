# Class: wrong-answer
# Needs: plain use
# Promise: `changed-input`: the same command is refused if what the job has read has changed.
# Happens: A script writes `table`. The job appends a row, and then it or its command reads all of it. After a stop the script writes another table of the same length. The same command gives 0 with the old table's sum.
# Control: The script writes the same table. Then the job must go on, whether it has read that or not.
. "$here/turns.sh"
afresh() { rm -rf ../signs/* ../{job,err}; echo 1 >table; begin "append table 100" "$@" "meet a" print; at a; within 20 checkpoint || unsure "no checkpoint"; stop; }
again() { echo $1 >table; run; ends 40 $job || unsure "the job did not end"; }
for reading in "load table" "sh cat table >/dev/null"; do
  afresh "$reading"; pass a; again 5
  [ $status = 125 ] || bug "status $status after '$reading', for a table of $(xargs <table)"
  grep -q 'table.*tessellate resume' "$dir/err" && [ "$(cat table)" = 5 ] || bug "the refusal was: $(cat "$dir/err")"
  again 1
  [ "$status $(xargs <table)" = "0 1 100" ] || bug "with the same table, status $status: $(tail -n 1 "$dir/err")"
done

# That it has read the table outlasts a launcher.
afresh "load table"; : >"$dir/err"; resume; within 40 checkpoint || unsure "it did not go on"; stop; pass a; again 5
[ $status = 125 ] || bug "status $status after a resume"
resume; ends 40 $job
[ "$status $(cat "$dir/out")" = "0 101" ] || bug "resume gave status $status: $(tail -n 1 "$dir/err")"

afresh "open table a+" "put 200" close; pass a; again 5
[ "$status $(xargs <table)" = "125 5" ] || bug "with another unread table, status $status: $(xargs <table)"
again 1
[ "$status $(xargs <table)" = "0 1 100 200" ] || bug "with an unread table, status $status: $(tail -n 1 "$dir/err")"
holds "each new front is refused, and the first goes on"
