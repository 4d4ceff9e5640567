# No job could run on a container's volume

**Showed.** On a volume of mode 777, as Kubernetes makes them, `run` refused every job directory, however deep. Only root could have followed its advice.

**Cause.** The refusal was meant to close `job-directory-can-be-renamed-by-others`. It spared a directory that held our own binary, which only kept
`undo-link-leads-walkers-to-the-root` running, and it left projects' directories as they were.

**Fix.** `run` warns instead, wherever the binary is. That other case is open again: its harm is one that the same users can do to the output.

**Test.** `tests/bugs/cases/job-on-an-open-volume-is-refused`, and `a_path_below_an_open_directory_is_noticed_unless_that_is_sticky_or_out_of_reach`.
