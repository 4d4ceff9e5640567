# Class: lost-job
# Promise: `only-time`, `default-standby`.
# Happens: the launcher's machine is lost, and every node's service is restarted before one has taken over. The job stands still until somebody gives `resume`.
# Cause: a new daemon knows of no launcher.
# Limit: 300
HOW=watching RESTARTED="0 1 2"
. "$here/../standby-that-dies-with-its-daemon-is-not-replaced/case.sh"
