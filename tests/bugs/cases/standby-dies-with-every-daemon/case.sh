# Class: lost-job
# Promise: `only-time`, `default-standby`.
# Happens: a node has taken the job over, and then every node's service is restarted at once. The job stands still until somebody gives `resume`.
# Cause: the new launcher dies with its daemon, and a new daemon knows of no launcher.
# Limit: 300
RESTARTED="0 1 2" WAIT=50
. "$here/../standby-that-dies-with-its-daemon-is-not-replaced/case.sh"
