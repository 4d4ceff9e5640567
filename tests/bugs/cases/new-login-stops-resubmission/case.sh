# Class: lost job
# Promise: docs/launching.md: "Run the same command in the same directory, and the job goes on"
# Shows: a stopped job is submitted again from another login, and gets another scratch directory. It is refused, since bash mentions $MAIL and $TERMCAP,
#   or the program $SCRATCH. But another $SCORES passes for a number of cores, and gets the old answer.
script='echo waiting >&2; until [ -e ../gate ]; do :; done; : $SCRATCH $NUM_CORES; echo $SCORES'
submit() { exec env "$@" "$ts" run -n 2 --job-dir "$dir/job" -- bash -c "$script"; }
(submit SCORES=a SLURM_JOB_ID=1 SCRATCH=/scratch/1 NUM_CORES=2) >out 2>"$dir/err" & job=$!
within 20 grep -q waiting "$dir/err" && kill $job && ends 20 $job && [ $status = 143 ] || unsure "the job did not stop"
touch "$dir/gate"
(submit SCORES=b SLURM_JOB_ID=1 SCRATCH=/scratch/1 NUM_CORES=2) >out && bug "status 0, and another \$SCORES got the answer $(cat out)"
(submit SCORES=a SLURM_JOB_ID=2 SCRATCH=/scratch/2 NUM_CORES=4 MAIL=/var/mail/me HISTSIZE=9 TERMCAP=screen PROMPT_COMMAND=: EDITOR=ed \
  GPG_TTY=/dev/pts/3 VSCODE_IPC_HOOK_CLI=/tmp/a.sock TERM_PROGRAM=tmux LC_TERMINAL=iTerm2 XAUTHORITY=/tmp/x MOTD_SHOWN=pam) >out 2>"$dir/err"
[ $?:$(cat out) = 0:a ] && grep -q 'going on from' "$dir/err" || bug "it did not go on: $(cat "$dir/err")"
holds "it went on"
