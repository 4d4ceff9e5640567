# Class: wrong-answer
# Needs: plain use
# Promise: `workflow`, `same-command`: outputs that the engine deleted come back, or the command is refused.
# Happens: An engine cancels a job and deletes its outputs, and the scheduler's signal comes seconds later. The same command ends with status 0, without those outputs.
# Control: Nothing is deleted.
. "$here/turns.sh"
# trial [WORD]: the command's last word may name the output.
trial() {
  rm -rf ../signs/* "$dir/job" "$dir/err"
  begin 'write result whole' 'meet one' "$@"
  at one; rm result; sleep 1.5; stop
  pass one; run; ends 40 $job || unsure "the job did not end"; cat "$dir/err"
}
trial result
[ "$status $(cat result)" = "0 whole" ] || bug "status $status, and a named output has: $(cat result)"
rm result; trial
[ "$status $(cat result)" != "0 whole" ] || holds "both came back"
[ $status = 125 ] && grep -q 'took .*/result' "$dir/err" || bug "status $status, and the output is missing"
resume; ends 40 $job && [ $status = 0 ] || bug "resume gave $status"
holds "the named one came back, and the other had the command refused"
