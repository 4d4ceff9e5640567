#!/bin/bash
# Runs once the night's job has left the queue for good. A run that halts ends its own script, traps and all,
# so the alert cannot be there.
#SBATCH --time=00:10:00 --output=nightly-morning.log --open-mode=append

if [ "$(cat work/done 2>/dev/null)" != "$1" ]; then
  { grep '^tessellate: \|^make: ' "nightly-$1.log" | tail -n 60; tessellate jobs; } |
    mail -s "The nightly assembly, job $1, did not finish" "${ALERT:-$USER}"
fi
# This is for all of the account's stopped jobs.
tessellate jobs --remove-older-than 14d
find . -maxdepth 1 \( -name 'nightly-[0-9]*.log' -o -name 'core.[0-9]*' \) -mtime +14 -delete
