# Class: wrong-answer
# Needs: an ordinary fault
# Promise: `changed-input`: no job goes on with other input. `only-time`.
# Happens: a regression; 10ef0cda holds. The program reads "batch", writes "result" and removes its input, as gzip does. Its launching machine is lost, and a node finishes it.
#   A new "batch" arrives, and the command is given for it. It should run, or be refused. It exits with 0, and "result" is still that of the old batch.
# Cause: `Launch::check_final_inputs` in crates/rollback/src/restore/inputs.rs never calls `check_used_up`, yet `add_changes_to_names` in crates/identity/src/check.rs
#   skips a used-up name as "judged by bytes". Read, and confirmed by the control.
# Fix: call `check_used_up` there. `Sources::check`, for a program that has ended with output still held, has the same hole.
# Control: the program keeps its input.
# Repeats: 2 of 2 runs; the control holds in 2 of 2
# Found by: a model that tested these fixes and wrote none of them
# Limit: 200
. "$lib/common/machines.sh"; build consume; standing 3
run() { on 9 "$ts" run "${where[@]}" --job-dir "$job_dir" -- "$dir/consume" "$dir/go" ${CONTROL:+keep} >/dev/null 2>"$dir/err"; }
echo monday >./batch
run & disown
within 30 grep -q waiting "$dir/err" && checkpoint || unsure "no checkpoint: $(cat "$dir/err")"
power_off 9; touch "$dir/go"
within 120 has_ended && [ "$(cat result)" = monday ] || unsure "no node finished the job"
echo tuesday >./batch
boot 9; run & job=$!
ends 60 "$job" || unsure "the same command did not end"
cat "$dir/err"
[ "$status" = 0 ] || holds "the command is refused"
[ "$(cat result)" = tuesday ] || bug "status 0, and the result for tuesday's input is '$(cat result)'"
holds "the new input was read"
