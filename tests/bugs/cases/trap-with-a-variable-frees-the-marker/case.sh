# Class: wrong-answer
# Needs: plain use
# Promise: `only-time`, docs/launching.md: a script is ended before any step that is not for the run's sake changes a file.
# Happens: A script has `trap 'touch $PWD/warned' USR1`, or a trap whose message has the word "exit". Its run is stopped, and it makes its marker beside 30 of 60 lines.
#   The next submission skips the run and gives 0. It is no regression.
# Cause: guard/trap.rs: `may_run` grants every use of a program if the trap has a `$`, and a quoted or echoed "exit" counts as the command. Read, and the control fits.
# Fix: Match the literal parts of each word, and take `exit` only at the start of a command.
# Control: No variable, and no such word.
# Repeats: 2 of 2 runs; the control 0 of 1
. "$here/stopped.sh"
traps=("'touch \$PWD/warned' USR1" "'echo exit on signal' TERM"); [ -z "${CONTROL:-}" ] || traps=("'touch warned' USR1" "'echo end on signal' TERM")
for it in "${traps[@]}"; do
  first "trap $it"'\ns=a; [ -e $s.done ] && exit 0\nRUN >out\ntouch $s.done'; again
  ! is_half out || bug "the next submission gave 0 with $(wc -l <out) of 60 lines, after trap $it"
done
holds "each run was finished"
