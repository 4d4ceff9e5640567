# Class: lost-job
# Needs: plain use
# Promise: `script-ends`: with --script-checks-status nothing is ended, so a script may act on the status, try again or submit itself.
# Happens: REGRESSION. A script saves the status, makes a directory and enters it (or reads or tests a file that it has just written), submits itself
#   again and ends with `exit $s`. It is ended at its first step, and nothing is submitted. The build before these fixes submits it.
# Cause: In every world `mkdir` and `cp` make nothing, so both copies end early with 1. rehearsal/leave.rs:48 does not count that as failing, and no step
#   gets leave. Read, and the control fits.
# Fix: If the copy that was told 0 fails too, the rehearsal has shown nothing about the rest. Add a world in which what a command names exists, or read `exit $s`.
# Control: The steps that depend on the new file are left out.
# Repeats: 3 of 3 runs; the control 0 of 3
export TESSELLATE_SCRIPT_CHECKS_STATUS=true
. "$here/stopped.sh"
printf '#!/bin/sh\necho x >>%s/cwd/submitted\n' "$dir" >"$dir/bin/qsub"; chmod +x "$dir/bin/qsub"; echo X=1 >"$dir/env.sh"
wrong=
for steps in 'mkdir -p logs; cd logs || exit; date >end; cd ..' 'set -e; mkdir -p logs; cd logs; date >end; cd ..' \
  'cp ../env.sh copy; [ -s copy ] || exit 1' 'set -e; cp ../env.sh copy; . ./copy' 'set -e; date >end; read -r when <end'; do
  [ -z "${CONTROL:-}" ] || steps='set -e; mkdir -p logs; date >logs/end'
  first 'RUN >out; s=$?; '"$steps"'; [ $s != 143 ] || qsub "$0"; exit $s'
  [ -e submitted ] || wrong+=" [$steps]"
done
shell=python3
first 'import os, subprocess, sys
status = subprocess.call("RUN".split(), stdout=open("out", "w"))
os.makedirs("logs"); os.chdir("logs")
if status == 143: subprocess.call(["qsub", sys.argv[0]])
sys.exit(status)'
[ -e submitted ] || wrong+=" [Python]"
[ -z "$wrong" ] || bug "ended before it submitted itself:$wrong"
holds "each submitted itself again"
