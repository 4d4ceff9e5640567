# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `same-command`: it asks for the answer to things as they are now, or is refused.
# Happens: A script's step begins a file. The job first appends to it after its checkpoint, and is killed. The step then writes another result, and the same command puts the old one back.
# Control: The step writes the same, or does not run. The job must go on. A line that another has added may be the step's, so then only `resume` does.
. "$here/turns.sh"
interrupt() {
  rm -rf ./* ../signs/* ../{job,err}; echo A >report
  begin "meet 0" "append report one" "meet a" "append report two"
  save_at 0; pass 0; at a; kill_launcher; pass a
}
goes_on() { ends 40 $job && [ "$status $(xargs <report)" = "0 A one two" ] || bug "$1: status $status with '$(xargs <report)': $(tail -n 1 "$dir/err")"; }

interrupt; echo B >report; run; ends 40 $job || unsure "the job did not end"
[ "$status $(xargs <report)" = "125 B" ] || bug "status $status with '$(xargs <report)'"
grep -q 'report in front.*--keep-new-files' "$dir/err" || bug "the refusal was: $(tail -n 1 "$dir/err")"
resume --keep-new-files; goes_on "after the refusal"

interrupt; run; goes_on untouched
interrupt; echo A >report; run; goes_on "with the same result"
interrupt; echo other >>report; run; is_refused report; resume; goes_on "with another's line"
holds "only another front is refused"
