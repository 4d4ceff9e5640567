# Class: lost-job
# Needs: an ordinary fault
# Promise: `same-command`, `workflow`: the same command goes on from the last checkpoint.
# Happens: REGRESSION. Two samples run in one directory. Each one's script begins a log of its own anew, and its job appends to that. Both are stopped, and both
#   scripts are given again. The first has a new banner, so only `resume` goes on, and sets its script's new line aside. The second is now refused: "another process has cut or rewritten it".
#   They share no file. Both went on before.
# Cause: rollback/src/restore/others.rs:411, `is_shared_with_jobs`, takes any recent set-aside in the directory for lines out of this file. Only read.
# Fix: Count only a set-aside that was taken from this file.
# Control: The first sample is not given again.
# Repeats: 3 of 3 runs; the control 0 of 3. The build before these fixes holds.
build turns; mkdir ../signs
sample() {
  echo "attempt $2" >$1.log
  "$ts" run -n 2 --job-dir "$dir/$1" -- "$dir/turns" "append $1.log one" 'meet go' "append $1.log two" >"$dir/$1.out" 2>"$dir/$1.err" & job=$!
}
for it in a b; do
  sample $it 1
  within 40 grep -qx go "$dir/$it.err" && kill $job && ends 40 $job && [ $status = 143 ] || unsure "$it did not stop"
done
touch ../signs/go
[ -n "${CONTROL:-}" ] || {
  sample a 2; ends 40 $job && [ $status = 125 ] || bug "a's new banner gave status $status"
  "$ts" resume "$dir/a" && grep -q 'attempt 2' tessellate-set-aside-* || unsure "a did not go on, and set its new banner aside"
}
sample b 1; ends 40 $job || unsure "b did not end"
[ $status = 0 ] && [ "$(tail -n 2 b.log | xargs)" = "one two" ] || bug "status $status: $(tail -n 1 "$dir/b.err")"
holds "both went on"
