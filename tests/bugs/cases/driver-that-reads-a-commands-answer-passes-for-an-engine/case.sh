# Class: wrong-answer
# Needs: plain use
# Promise: `only-time`, docs/launching.md: a script is ended before any step that is not for the run's sake changes a file.
# Happens: REGRESSION, in a build before 0.3.0. A batch script in Python ignores its run's status, takes a word from another command's output, and makes its marker.
#   Its run is stopped. It makes the marker beside 30 of 60 lines, and the next submission skips the run and gives 0.
# Cause: guard/rehearsal/mod.rs, `is_engine` (d933173a): the copy dies of the guessed answer, and any such program that is no shell is believed. Read, and the control fits.
# Fix: Believe it only if the copies that were told 143 and 0 differ before they die, or if it has threads, as engines do.
# Control: It asks no other command.
# Repeats: 2 of 2 runs; the control 0 of 1. An earlier build holds.
. "$here/stopped.sh"
asks='subprocess.check_output(["uname", "-sr"]).split()[1]'; [ -z "${CONTROL:-}" ] || asks='"6"'
shell=python3
first 'import os, subprocess\nif not os.path.exists("done"):\n  subprocess.run("RUN".split(), stdout=open("out", "w"))\n  print("kernel", '"$asks"')\n  open("done", "w").close()'
again
! is_half out || bug "the next submission gave 0 with $(wc -l <out) of 60 lines"
holds "the run was finished"
