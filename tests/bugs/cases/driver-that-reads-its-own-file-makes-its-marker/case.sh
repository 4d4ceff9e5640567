# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a batch script does not succeed past a run that has not finished.
# Happens: A Python script ignores its run's status, makes its marker, and then reads a file that a later command has made. The run stops.
#   The next submission skips the run, and gives 0 with 30 of 60 lines.
# Cause: No command of a rehearsal makes its file, so the copy fails. It is taken for an engine.
# Control: It does not read that file.
. "$here/stopped.sh"
shell=python3 last='print(len(open("out").read()))'; [ -z "${CONTROL:-}" ] || last=
first 'import os, subprocess
if not os.path.exists("done"):
    subprocess.run("RUN".split(), stdout=open("draft", "w"))
    open("done", "w")
subprocess.run(["cp", "draft", "out"])
'"$last"
again; ! is_half out || bug "status 0, with $(wc -l <out) of 60 lines"
holds "no half of an output"
