# `resume` put back last night's output

**Showed.** In a review of [the copies of finished output](resume-empties-a-finished-jobs-output.md). A script has `run ... >out || resume DIR >out`, and tonight's `run` fails at once.
`resume` filled `out` with last night's output and gave 0. Before there were copies it gave 125.

**Cause.** A copy of up to 16 MiB stayed after its job had given its status.

**Fix.** Every copy goes as the launcher's last act. So no output is left in the directory of a job that ended well.

**Test.** `tests/bugs/cases/resume-puts-back-an-earlier-jobs-output`.

**Cost.** `resume-empties-an-output-at-the-last-instant` is open for small output too. It ends in status 125.
