# Suspicions that have been settled

## A standby's log as the output

True at 13fc655: `resume --standby >standby.log` sent the program's output there. It is [fixed](bug-standby-takes-its-log-for-the-output.md), and has a case.

## A launcher killed while it releases output to a log

True: the requeued job halted, and asked for `--output-received`. It is [fixed](bug-kill-during-release-to-log-stops-requeue.md), and has a case.
A pipe cannot say what it has had, so there the halt stays.
