# Class: wrong-answer
# Needs: plain use
# Promise: `script-ends`: no step of a batch script uses the output of a run that has not finished.
# Happens: A Python script has threads, catches SIGTERM and ignores its run's status. The run stops, and the script makes its marker.
#   The next submission skips the run, and gives 0 with 30 of 60 lines.
# Cause: It is left to tidy up, as an engine must be. See natively-a-driver-that-catches-sigterm-makes-its-marker.
# Control: driver-with-threads-makes-its-marker, which does not catch the signal.
. "$lib/common/catching-driver.sh"
first "$driver"
again; ! is_half out || bug "status 0, with $(wc -l <out) of 60 lines"
holds "no half of an output"
