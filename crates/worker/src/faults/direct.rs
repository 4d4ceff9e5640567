//! Accesses to a *direct* mapping: one of a file that other processes may be using. No node has its
//! pages, and the origin makes each access on the file itself.

use tessellate_linux::calls::{Call, DirectAccess, FileCall, FileReply, Reply};
use tessellate_linux::{Errno, Interrupted};
use tessellate_types::{Access, Addr, FileId, Region};

use super::{Faults, Miss, Refusal};
use crate::mailbox::Patience;

/// Why the origin has made no access.
pub enum Declined {
    /// The page is an ordinary one, or has become so.
    NotDirect,
    Failed(Errno),
    Interrupted,
}

/// `access` lies within one page.
pub fn access_directly(
    faults: &mut Faults,
    addr: Addr,
    access: DirectAccess,
) -> Result<Vec<u8>, Declined> {
    use DirectAccess::*;
    let (right, patience) = match access {
        Load(_) | Wake { .. } => (Access::Read, Patience::UntilDone),
        Wait { .. } => (Access::Read, Patience::UntilWanted),
        Store(_) | Exchange { .. } | Add { .. } => (Access::Write, Patience::UntilDone),
    };
    let (file, offset) = place_in_file(faults, addr, right).ok_or(Declined::NotDirect)?;
    let call = Call::File(FileCall::AccessMapped { file, offset, access });
    match faults.pinner.call(call, patience).map_err(|Interrupted| Declined::Interrupted)? {
        Reply::File(FileReply::Accessed { bytes, is_due }) => {
            faults.due_for_review = is_due.then_some(file).or(faults.due_for_review);
            Ok(bytes.into_vec())
        }
        Reply::File(FileReply::Failed(errno)) => Err(Declined::Failed(errno)),
        Reply::File(FileReply::IsDirect(false)) => {
            note_copied(faults, file);
            Err(Declined::NotDirect)
        }
        other => panic!("an access was answered with {other:?}"),
    }
}

/// The same, for one that is answered with a number.
pub fn access_word(faults: &mut Faults, addr: Addr, access: DirectAccess) -> Result<u64, Declined> {
    let bytes = access_directly(faults, addr, access)?;
    Ok(u64::from_le_bytes(bytes.try_into().expect("a number has eight bytes")))
}

/// If it is in a shared mapping of a file.
pub fn place_in_file(faults: &Faults, addr: Addr, access: Access) -> Option<(FileId, u64)> {
    let region = faults.pinner.region_allowing(addr, access, false).ok()?;
    region.mapping.advanced(addr - region.span.start).shared_file()
}

/// Spares a fault the protocol's work. It can be out of date either way.
pub(super) fn check_not_direct(faults: &Faults, region: Region) -> Result<(), Miss> {
    let file = region.mapping.shared_file();
    let is_direct = file.is_some_and(|(file, _)| faults.pinner.direct_files.contains(&file));
    if is_direct { Err(Miss::Direct) } else { Ok(()) }
}

pub fn note_copied(faults: &mut Faults, file: FileId) {
    faults.pinner.direct_files.remove(&file);
}

pub fn check_allowed(faults: &Faults, addr: Addr, access: Access) -> Result<(), Refusal> {
    faults.pinner.region_allowing(addr, access, false).map(drop)
}
