# Class: wrong-answer
# Needs: plain use
# Promise: `same-command`: one sample never gets another's answer.
# Happens: A program takes a parameter from `$SLURM_JOB_NAME`, names no file after it, and has no `>` file of its own. A submission under another name goes on with the stopped job.
# Control: The parameter is in the command.
. "$here/turns.sh"
go() { SLURM_JOB_NAME=$1 "$ts" run --nodes 2 --job-dir "$dir/job" -- /bin/sh -c 'echo one >&2; until [ -e ../signs/one ]; do :; done; echo $SLURM_JOB_NAME >result' >/dev/null 2>"$dir/err" & job=$!; }
go k21; at one; stop; pass one
go k31; is_refused SLURM_JOB_NAME
[ ! -e result ] || bug "the refusal left the answer for $(cat result)"
go k21; succeeds
grep -q 'going on' "$dir/err" && [ "$(cat result)" = k21 ] || bug "the first name got the answer for $(cat result)"
holds "the other name was refused, and the first went on"
