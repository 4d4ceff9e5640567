# Class: wrong-answer
# Needs: plain use
# Promise: docs/launching.md: a batch script does not succeed past a run that has not finished.
# Happens: A script looks at some status or is no shell's, ignores its run's, and makes a marker. It also looks at a file, or traps a signal.
#   The run stops. The next submission finds the marker, and publishes 30 of 60 lines with 0.
# Cause: The guard concludes nothing from a rehearsal that needs a guess.
# Control: The scripts do neither.
# shellcheck disable=SC2089,SC2090
. "$here/stopped.sh"
wrong=
for pair in ':|test -s out' 'trap "date >termed" TERM|:'; do
  [ -z "${CONTROL:-}" ] || pair=':|:'
  first "true && true\n${pair%|*}\nif [ ! -e done ]; then RUN >draft; touch done; fi\ncp draft out\n${pair#*|}"
  again; ! is_half out || wrong+=" [$pair]: $(wc -l <out)"
done
shell=python3 name='tempfile.mktemp(dir=".")'; [ -z "${CONTROL:-}" ] || name='"part"'
first 'import os, shutil, subprocess, tempfile
if not os.path.exists("done"):
    subprocess.run("RUN".split(), stdout=open("draft", "w"))
    open("done", "w")
part = '$name'
subprocess.run(["cp", "draft", part])
subprocess.run(["mv", part, "out"])'
again; ! is_half out || wrong+=" Python: $(wc -l <out)"
[ -z "$wrong" ] || bug "status 0, and of 60 lines:$wrong"
holds "no half of an output"
