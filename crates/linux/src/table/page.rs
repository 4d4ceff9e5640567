//! `docs/compatibility.md`, made from the table.

use super::{FAMILIES, Support, Syscall, Sysno, find};

const INTRODUCTION: &str = "\
# Compatibility

<!-- Made from the syscall table by `UPDATE_DOCS=1 cargo test -p tessellate-linux`. Do not edit. -->

Every system call of the program is answered by Tessellate; none is passed through to a node's kernel.

- **full**: behaves as on Linux.
- **partial**: the note says what differs. A use that cannot be honoured fails and is named on standard error.
- **refused**: always fails, and is named on standard error.
- **declined**: always fails, in silence, because programs only try it and have a fallback.
";

pub fn compatibility_page() -> String {
    let mut page = INTRODUCTION.to_owned();
    for (family, calls) in FAMILIES {
        let mut rows: Vec<String> = calls.iter().map(row).collect();
        rows.sort();
        page +=
            &format!("\n## {family}\n\n| Call | Number | Support | Note |\n|---|--:|---|---|\n");
        page.extend(rows);
    }
    let unlisted = Sysno::iter().filter(|call| find(call.id() as u64).is_none());
    let mut names: Vec<String> = unlisted.map(|call| format!("`{call}`")).collect();
    names.sort();
    page + &format!("\n## Refused with `ENOSYS`\n\n{}, and anything newer.\n", names.join(", "))
}

fn row(call: &Syscall) -> String {
    let support = match call.support {
        Support::Full(_) => "full",
        Support::Partial(_) => "partial",
        Support::Refused(_) => "refused",
        Support::Declined(_) => "declined",
    };
    format!("| `{}` | {} | {support} | {} |\n", call.number, call.number.id(), call.note)
}
