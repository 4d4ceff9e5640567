# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `same-command`: it "asks for the answer to things as they are now", or is refused.
# Happens: The script is `step >report; tessellate run -- tool`, and the tool appends to that name. Status 0 with another submission's front, in six ways (HOW=):
#   back    REGRESSION. The step writes A, then B after a stop, then A after another. The report has B. cf150497 gave A.
#   killed  A, then B. That launcher is killed before its first checkpoint. `resume` puts A back.
#   filled  The step wrote nothing at first (`grep` found nothing), and now B. B is cut off.
#   emptied It wrote A, and now nothing. A comes back, with no warning.
#   late    The job first appended after its checkpoint, and was killed. The old front comes back over one of another length, even if the job then reads it.
#   grown   The same, where the new front begins with the old one. What it has more is set aside.
# Cause: rollback/src/restore/restaged.rs `regard_new_fronts`: it skips a file whose checksum is `first_found`, which is not updated when a new front is kept; one
#   whose first length is 0, or that has no `first_found` or `content` in the image; and an empty one. `new_fronts` is only in the launcher's memory. Only read.
# Fix: Compare with the checkpoint's front, not the first one. Log a kept front. Refuse the other lengths.
# Control: The step writes the same each time.
# Repeats: 3 of 3 runs; the control 0 of 3.
. "$here/turns.sh"
step() { [ -n "${CONTROL:-}" ] || front=$1; printf %s "${front:+$front$'\n'}" >report; }
other_front() { [ -n "${CONTROL:-}" ] || { step B; run; is_refused report; [ "$(cat report)" = B ] || bug "the refusal left $(xargs <report)"; }; }
wrong=
for how in ${HOW:-back killed filled late}; do
  rm -rf report ../signs/* "$dir/job"
  front=A; [ $how != filled ] || front=
  step "$front"
  begin "meet 0" "append report one" "meet a" "append report two" "meet b"
  if [[ $how = late || $how = grown ]]; then save_at 0; pass 0; at a; kill_launcher; else pass 0; at a; stop; fi
  pass a; : >"$dir/err"
  case $how in
    back) other_front; step A; pass b; run ;;
    killed) other_front; step A; run; at b; kill_launcher; pass b; resume ;;
    filled | late) step BB; pass b; run ;;
    grown) step $'A\nB'; pass b; run ;;
    emptied) step ""; pass b; run ;;
  esac
  ends 40 $job || unsure "it did not end"
  [[ $status = 125 && $how != back && $how != killed || "$status $(xargs <report)" = "0 $(xargs <<<"$front one two")" ]] || wrong+=" $how: $status '$(xargs <report)';"
done
[ -z "$wrong" ] || bug "another front:$wrong"
holds "each front is the script's last, or the command is refused"
