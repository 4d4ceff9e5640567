# A release, and which builds may share a checkpoint

## The problem

A job's record named a hash of all the sources, and any other build refused it. That was safe, because saved data does not describe itself and could be misread in silence. But it meant that a job which had
halted on a bug of ours could not be finished by the release that mended the bug.

## One number, and a test that guards it

Records and manifests now begin with `CHECKPOINT_FORMAT`. Launcher and nodes must still be the very same build. A number is only as good as the habit of raising it, so the question was how to notice a change.

| Design | Verdict |
|---|---|
| A self-describing encoding, with defaults for new fields | It would hide the changes that matter. A field that is missing is not safely zero |
| Keep a real checkpoint in the repository, and resume it | It names its machine's libraries and CPU, and covers only the kinds of state that one program had |
| Hash the files that define saved types | A comment or a bug fix in one of them would count |
| The crate `serde-reflection` | As we know it, each nested enum must be named to it, and two types may not share a name. Ours are private, and several do. Not tried |
| **Have each type say what it expects to read** | Chosen. A deserializer with no input visits every field and variant, and the result is 240 readable lines in `formats/` |

It failed on two real changes within a quarter of an hour of being written: a field that had been added to a thread, and one to a node's saved pages. It cannot see a change of *meaning*, such as a new unit for an old field.

## What else in a checkpoint depends on the build

- **Our allocator.** Its code and its records are both in the program's memory. I feared that a new release would put new code over old records, since the library is mapped from a file that the binary carries. It does not: that file is copied when
  it is first mapped, and a checkpoint holds the copy. So a job keeps its allocator, bugs and all, and only the one `prctl` that it makes must stay the same.
- **Our vDSO** is in the program's memory too, and jumps to a fixed address in the worker. Its bytes are part of the recorded format, and so are the window and the size of an extent.
- **Translated code and split pages** are in no checkpoint.

To check this, hifiasm was stopped under the static release binary, and resumed under a dynamic build whose allocator had been compiled differently. It gave the native answer.

## The packages

All of them hold the one static binary, so the wheel has no Python in it and needs no build backend: fifty lines write the zip file. The conda recipe repacks the tarball, which needs no channel and no compiler.
As the user `nobody`, we installed the wheel into a virtual environment, unpacked the tarball and the `.deb`, and built and installed the recipe with the libraries of rattler-build and rattler. Each then ran xz on two nodes with the right answer.
`conda` itself has not been tried.
