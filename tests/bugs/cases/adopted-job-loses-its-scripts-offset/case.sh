# Class: lost-data
# Needs: plain use
# Promise: `adopt`: it goes on as any job, and its output goes on. `drain-join`: no work is lost. `files`: offsets return
# Happens: in `{ program; echo next >&3; } 3>out`, the program is adopted and a node is drained. The script's line should follow the program's.
#   It overwrites what the job wrote after the drain. The status is 0, with no warning.
# Cause: adopt/src/descriptors.rs:104 takes every regular file above descriptor 2 for the program's own. So the next epoch opens it anew
#   (origin/src/files/saved/rebuild.rs, Builder::file), and the script's offset stays behind. Only read.
# Fix: treat a description that another process shares (kcmp) as given, as `run` does. A recovery and an input by `3<` have the same mistake.
# Control: no node is drained.
# Repeats: 4 of 4 runs; the control 0 of 4
build lines
{ "$dir/lines" "$dir/go" & echo $! >"$dir/pid"; wait $! && echo "the next step's result" >&3; } 3>out & script=$!
within 20 grep -q first out && within 5 test -s "$dir/pid" || unsure "it did not start"
"$ts" adopt "$(cat "$dir/pid")" -n 3 --job-dir "$dir/job" 2>"$dir/err" &
within 30 grep -q 'adopted process' "$dir/err" || unsure "it was not adopted: $(cat "$dir/err")"
[ -n "${CONTROL:-}" ] || "$ts" drain "$dir/job" 2 || unsure "the drain failed"
touch "$dir/go"
ends 40 $script && [ $status = 0 ] || unsure "it did not finish: $(cat "$dir/err")"
cat "$dir/err"
{ echo first; seq 100; echo "the next step's result"; } | cmp - out && holds "the file is whole"
bug "status 0, but the script's next write landed on the job's: $(wc -l <out) lines of 102"
