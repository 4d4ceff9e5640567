# `scripts-front-goes-back-to-an-earlier-one`

**Found by** a model that tried to break these fixes, and wrote none of them.

**Showed.** The script is `step >report; tessellate run -- tool`, and the tool appends to that name. Status 0 with another submission's front, in five ways (HOW=): back    REGRESSION. The step writes A, then B after a stop, then A after another. The report has B. cf150497 gave A. killed  A, then B. That launcher is killed before its first checkpoint. `resume` puts A back. filled  The step wrote nothing at first (`grep` found nothing), and now B. B is cut off. emptied It wrote A, and now nothing. A comes back, with no warning. late    The job first appended after its checkpoint, and was killed. The old front comes back over one of another length, even if the job then reads it.

**Cause.** rollback/src/restore/restaged.rs `regard_new_fronts`: it skips a file whose checksum is `first_found`, which is not updated when a new front is kept; one whose first length is 0, or that has no `first_found` or `content` in the image; and an empty one. `new_fronts` is only in the launcher's memory. Only read.

**Fix.** [The new front is kept](earlier-steps-new-result-is-replaced-by-its-old.md) in the undo directory, and one of another length is refused. The fifth way is [refused](late-log-that-is-rewritten-refuses-the-command.md). What is left is [`scripts-empty-front-goes-back-to-an-earlier-one`](scripts-empty-front-goes-back-to-an-earlier-one.md).

**Test.** `tests/bugs/cases/scripts-front-goes-back-to-an-earlier-one`.
