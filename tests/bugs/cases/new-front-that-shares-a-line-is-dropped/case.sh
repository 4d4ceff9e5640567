# Class: wrong-answer
# Needs: plain use
# Promise: `same-command`, docs/files-and-failures.md: what the script has written anew in front of the job's output stays, or the command is refused.
# Happens: REGRESSION, in a build before 0.3.0. An earlier step writes its result and a rule to `report`, and the job appends to that, with the same rule. After a stop the
#   script is given again, and the step has a new result of the same length. The report ends with the OLD result, and the status is 0. The new one is set aside.
# Cause: rollback/src/restore/begun.rs, `has_lines_of` (6815a628): a front whose last line is any of the job's passes for an edit of the job's lines. Read, and the control fits.
# Fix: A line that the old front had too is no evidence. Refuse the command in any doubt that is left.
# Control: The two rules differ.
# Repeats: 2 of 2 runs; the control 0 of 1. An earlier build holds.
. "$here/turns.sh"
rule=----; [ -z "${CONTROL:-}" ] || rule='===='
earlier_step() { printf '%s\n' "$1" $rule >report; }
earlier_step 11
begin "open report a" "put 1" "put ----" "meet a" "put 2" close
at a; stop
earlier_step 22
pass a; run; is_refused "report in front"
[ "$(xargs <report)" = "22 $rule" ] || bug "the refusal left $(xargs <report)"
earlier_step 11; run; succeeds
[ "$(xargs <report)" = "11 $rule 1 ---- 2" ] || bug "status 0, and the report is: $(xargs <report)"
holds "the new result stood, and the job went on behind the old"
