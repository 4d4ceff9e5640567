# Class: wrong-answer
# Needs: plain use
# Promise: `only-time`, docs/launching.md: a script is ended before any step that is not for the run's sake changes a file.
# Happens: A script has a trap that only tidies up, and its run is stopped. It goes on and makes its marker, beside 30 of 60 lines. The trap has `$$` in a
#   file's name, or the script has a `source` line anywhere, or the trap uses the same program as the marker. A submission that tests the marker skips the run.
# Cause: guard/trap.rs:36 and :57 take such traps for ones that may exit, and rehearsal/mod.rs, `parting`, then grants the whole course, though the copy was
#   seen to outlive its trap. For the third, `parting` matches a step by its program alone. Read, and the control fits.
# Fix: Grant only the steps that the course with the signal has beyond the usual one.
# Control: No `$$`, no `source`, and another program.
# Repeats: 3 of 3 runs; the control 0 of 3
. "$here/stopped.sh"
echo X=1 >"$dir/env.sh"
scripts=("cd . || exit; trap 'rm -f ../tmp.\$\$' EXIT TERM\nRUN >out; touch mark"
  "source ../env.sh; trap 'rm -rf ../scratch' EXIT INT TERM\nRUN >out; touch mark" "trap 'touch warned' USR1\nRUN >out; touch mark")
[ -z "${CONTROL:-}" ] || scripts=("cd . || exit; trap 'rm -f ../tmp.1' EXIT TERM\nRUN >out; touch mark"
  "trap 'rm -rf ../scratch' EXIT INT TERM\nRUN >out; touch mark" "trap 'mkdir warned' USR1\nRUN >out; touch mark")
wrong=
for text in "${scripts[@]}"; do
  first "$text"
  [ -z "$(compgen -G 'mark*')" ] || wrong+=" [$text]"
done
[ -z "$wrong" ] || bug "a marker beside half an output:$wrong"
holds "no marker was made"
