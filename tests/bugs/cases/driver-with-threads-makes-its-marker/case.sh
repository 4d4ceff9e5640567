# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a batch script does not succeed past a run that has not finished.
# Happens: A Python script starts its run from a second thread, and ignores the status. The run stops, and the script makes its marker.
#   The next submission skips the run, and gives 0 with 30 of 60 lines.
# Cause: A copy has only one thread, so the script cannot be rehearsed. It is taken for an engine.
# Control: The first thread starts the run.
. "$here/stopped.sh"
shell=python3 step='thread = threading.Thread(target=step); thread.start(); thread.join()'; [ -z "${CONTROL:-}" ] || step='step()'
first 'import os, shutil, subprocess, threading
def step():
    subprocess.run("RUN".split(), stdout=open("draft", "w"))
if not os.path.exists("done"):
    '"$step"'
    open("done", "w")
shutil.copy("draft", "out")'
again; ! is_half out || bug "status 0, with $(wc -l <out) of 60 lines"
holds "no half of an output"
