# A job of turns.c, whose steps "meet X" let a case act between the others.
build turns
mkdir ../signs
# The log is emptied here: the shell that `&` forks may be late to, and `at` would then read the last run's.
run() { : >"$dir/err"; "$ts" run --nodes 2 --job-dir "$dir/job" --checkpoint-every 1000h ${options:-} -- "$dir/turns" "${steps[@]}" >"$dir/out" 2>"$dir/err" & job=$!; }
begin() { steps=("$@"); run; }
resume() { : >"$dir/err"; "$ts" resume "$dir/job" "$@" >>"$dir/out" 2>"$dir/err" & job=$!; }
has_said() { [ "$(grep -cx "$1" "$dir/err")" -ge "${2:-1}" ]; }
at() { within 40 has_said "$1" || unsure "the program did not get to $1: $(cat "$dir/err")"; }
pass() { for sign; do touch "../signs/$sign"; done; }
save_at() { at "$1"; checkpoint || unsure "no checkpoint"; }
has_recovered() { gone $job || [ "$(status "s['state'], s['recoveries']")" = "running $1" ]; }
kill_worker() {
  local next; next=$(status "s['recoveries'] + 1")
  kill -9 "$(worker 1)" && within 30 has_recovered "$next" || unsure "no recovery: $(cat "$dir/err")"
}
kill_launcher() { kill -9 $job; wait $job; }
stop() { kill $job; ends 40 $job && [ $status = 143 ] || unsure "the job did not stop"; }
# A halt is no wrong answer.
finish() {
  ends 40 $job || unsure "the job did not end: $(cat "$dir/err")"
  cat "$dir/err"
  [ $status != 125 ] || holds "the job halted: $(tail -n 1 "$dir/err")"
  [ $status = 0 ] || unsure "status $status"
}
# is_refused WORDS: the run that has just been started must be refused with those, and name `resume`.
is_refused() {
  ends 40 $job || unsure "the job did not end"
  [ $status = 125 ] && grep -F -- "$1" "$dir/err" | grep -q 'tessellate resume' || bug "status $status in place of a refusal: $(tail -n 1 "$dir/err")"
}
# The run that has just been started must succeed.
succeeds() { ends 40 $job && [ $status = 0 ] || bug "it did not go on, with status $status: $(tail -n 1 "$dir/err")"; }
