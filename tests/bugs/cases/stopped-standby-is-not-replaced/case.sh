# Class: broken-promise
# Promise: `default-standby`: no node acts on a job that its user has stopped.
# Happens: a guard for `orderly-restart-of-the-standbys-node-stops-the-job`. Only the new launcher gets SIGTERM, and the job must stay stopped.
# Limit: 300
HOW=alone SIGNAL=TERM
. "$here/../standby-that-dies-with-its-daemon-is-not-replaced/case.sh"
