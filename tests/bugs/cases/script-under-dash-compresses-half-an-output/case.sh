# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a script that goes on is ended before it "reads, links or moves a file that the run or its readers have written".
# Happens: A script for /bin/sh tests the status only to print a line, has a `$(date)`, and then runs `gzip out`. Its run is stopped. `out.gz` is made from 30 of 60 lines,
#   and `out` is gone. bash is ended in time. ksh is not, though an earlier build ended it.
# Cause: Not found. `gzip` may pass for a command that only the failure has led to.
# Control: The shell is bash.
# Repeats: 2 of 2 runs; the control 0 of 1
. "$here/stopped.sh"
needs dash gzip
shell=dash; [ -z "${CONTROL:-}" ] || shell=bash
first 'RUN >out; rc=$?\n[ $rc = 0 ] || echo bad\necho $(date)\ngzip out'
[ ! -e out.gz ] || bug "out.gz has $(gzip -dc out.gz | wc -l) of 60 lines"
holds "the script was ended first"
