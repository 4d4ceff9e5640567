# Whoever moved a job's directory deeper could send its files astray

**Showed.** By moving the directory deeper, one who can write its parent could make the fence's paths end in a tree of their own.

**Cause.** The fence climbed to the root by a fixed number of `..`.

**Fix.** Where others can move it, the fence takes a link to `/proc/self/task/PID/fd/N`, its own descriptor of the root. That is right wherever the directory is,
and leads nowhere for other processes. No job's listings show it. If no link can be made, it climbs as before.
The move itself cannot be prevented (`job-directory-can-be-renamed-by-others`).

**Cost.** A tool that follows links finds a dangling one in such a job's directory.

**Test.** `a_fence_that_others_move_deeper_leads_to_the_same_names_until_it_is_taken_over`.
