# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `output-again`: the same command gives a new reader the whole output. `output-file`. `only-time`.
# Happens: a regression; 10ef0cda holds. A job prints to a terminal. Its launching machine is lost, and a node finishes it, unknown to the user. The user gives the command
#   again, this time with `>out`. The file should have the whole output, or the command be refused. It exits with 0, and the file is empty.
# Cause: `answer_for_deputy` in crates/launcher/src/resume.rs asks `other_start`, which lets any output replace a terminal since "what was held is given again"
#   (crates/rollback/src/given/originals/sameness.rs). Here nothing is: crates/launcher/src/deputy/office.rs:170 prints only to a terminal, and only the deputy's part. Read.
# Fix: give the whole output, or refuse unless the output is of the same kind as the first. A pipe and a scheduler's log need the same.
# Control: the job has --no-standby.
# Repeats: 2 of 2 runs; the control holds in 2 of 2
# Found by: a model that tested these fixes and wrote none of them
# Limit: 200
. "$lib/common/machines.sh"; needs script; build two-lines; standing 3
command="$ts run ${where[*]} --job-dir $job_dir ${CONTROL:+--no-standby} -- $dir/two-lines $dir/go"
on 9 script -qefc "$command" /dev/null < <(sleep 190) >"$dir/screen" & disown
within 30 grep -q waiting "$dir/screen" && checkpoint || unsure "no checkpoint: $(cat "$dir/screen")"
within 10 grep -q first "$dir/screen" || unsure "the first line was not shown"
sleep 1; power_off 9; touch "$dir/go"
[ -n "${CONTROL:-}" ] || within 120 has_ended || unsure "no node finished the job"
boot 9; on 9 script -qefc "$command >out" /dev/null < <(sleep 190) & job=$!
ends 60 "$job" || unsure "the same command did not end"
[ "$status" = 0 ] || holds "the command is refused"
[ "$(xargs <out)" = "first second" ] || bug "status 0, and the file has '$(xargs <out)' in place of 'first second'"
holds "the output is whole"
