//! The names among the user's that are not the program's own.

use std::ffi::OsStr;

/// No job's program is shown such a name: in a container, its launcher may have the same id as ours.
pub const SHORTCUT: &str = ".tessellate-root-";
pub const DRAFT: &str = ".tessellate-restoring-";
pub const SET_ASIDE: &str = "tessellate-set-aside-";

/// Whether a name is one that a restore leaves behind, and so is not for the guest to list.
pub fn is_left_by_restore(name: &[u8]) -> bool {
    let text = std::os::unix::ffi::OsStrExt::from_bytes(name);
    name.starts_with(DRAFT.as_bytes()) || is_set_aside(text) || is_silly_name(text)
}

/// One that most likely holds nothing of others' may have a dot in front.
pub fn is_set_aside(name: &OsStr) -> bool {
    let name = name.as_encoded_bytes();
    name.strip_prefix(b".").unwrap_or(name).starts_with(SET_ASIDE.as_bytes())
}

/// NFS cannot delete a file that is open. It renames it so, and deletes it when it is closed.
pub fn is_silly_name(name: &OsStr) -> bool {
    let digits = name.as_encoded_bytes().strip_prefix(b".nfs");
    digits.is_some_and(|it| it.len() == 24 && it.iter().all(u8::is_ascii_hexdigit))
}
