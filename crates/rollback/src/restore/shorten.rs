//! Taking the end off a file while others may be appending to it.
//!
//! No call cuts a file only if it has not grown. So we keep others out with a lease, or, if one has
//! the file open, take out a range of known bytes, which leaves whatever follows in the file.
//! If neither can be done, a log is not cut, and any other file is cut over a [net](super::net).
//! On a server none of that holds for other machines.

use std::fmt;
use std::fs::File;
use std::io::{self, ErrorKind, IoSlice, Seek, SeekFrom};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rustix::fs::{FallocateFlags, OFlags, fallocate, fcntl_getfl, fcntl_setfl, fstatvfs, seek};
use rustix::io::{ReadWriteFlags, pwritev2};
use tessellate_hostfs::terminal::SIGNATURE;
use tessellate_hostfs::{disk, inode_of, reopen_as_owner};
use tessellate_sys::lease::Lease;

use super::net::{await_quiet, cut_over_net};
use super::{Plan, Wanted};

const MOST_TRIES_FOR_LEASE: usize = 20;
const MOST_TRIES_FOR_PADDING: usize = 100;
/// If it lands too late, only empty lines are set aside with others' bytes.
pub const PADDING: u8 = b'\n';

/// Somebody may be appending to the file, so it still has all its bytes.
#[derive(Debug)]
pub struct InUse;

impl fmt::Display for InUse {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("its end cannot be taken off while others may be appending")
    }
}

impl Plan<'_> {
    /// For a file that the job appends to. It fails with [`InUse`] if a new inode will do.
    pub(super) fn allow_cut_on_server(&self, wanted: &Wanted, is_given: bool) -> Result<()> {
        // Nobody can open one that is deleted.
        let Some(name) = wanted.names.first() else { return Ok(()) };
        // A new inode would be lost on whoever shares our description of this one, or reads it.
        let is_shared = is_given && self.is_open_in_parent(name);
        ensure!(is_shared || wanted.needs_own_inode(), InUse);
        ensure!(
            self.launch.settings.keep_new_files,
            "it is on a server, and {}, so it could lose a line that another machine appends as its \
             end is taken off; if nobody is appending to it, add --keep-new-files to `tessellate resume`",
            if is_shared { "the script has it open" } else { "has other hard links" }
        );
        Ok(())
    }

    /// For a file that the job only appends to. The rest is as for [`shorten_shared`].
    pub(super) fn shorten_log(
        &self,
        wanted: &Wanted,
        file: &mut File,
        given: Option<&OwnedFd>,
        len: u64,
        mut spare: impl FnMut(&File) -> Result<()>,
    ) -> Result<()> {
        if disk::may_be_remote(&*file) {
            return shorten_if_quiet(file, len, spare);
        }
        match shorten_shared(file, given, len, &mut spare) {
            // Nobody would find the copy of a deleted file.
            Err(error) if error.is::<InUse>() && given.is_none() && wanted.names.is_empty() => {
                ensure!(
                    !self.has_other_writer_of_deleted(wanted, file),
                    "{error}; go on once they have closed it"
                );
                spare(file)?;
                Ok(file.set_len(len)?)
            }
            cut => cut,
        }
    }
}

/// `spare` keeps what is worth keeping, up to the file's present end. `given` is the description
/// that the launcher was started with, if it has one. It may fail with [`InUse`].
fn shorten_shared(
    file: &mut File,
    given: Option<&OwnedFd>,
    len: u64,
    mut spare: impl FnMut(&File) -> Result<()>,
) -> Result<()> {
    if let Some(_lease) = given.is_none().then(|| have_alone(file)).flatten() {
        spare(file)?;
        return Ok(file.set_len(len)?);
    }
    if len > 0 && take_out(file, len, b"", &mut spare)? {
        return Ok(());
    }
    match given {
        Some(given) => shorten_given(file, given, len, &mut spare).or_else(|error| {
            // Something must stay, and a message of ours is in its place there.
            let is_our_log = len == 0 && inode_of(&*file) == inode_of(io::stderr());
            let line = format!("{SIGNATURE}the program's output begins again\n");
            let is_done =
                error.is::<InUse>() && is_our_log && take_out(file, 0, line.as_bytes(), spare)?;
            if is_done { Ok(()) } else { Err(error) }
        }),
        None => bail!(InUse),
    }
}

/// For a description that another step of the script shares, as after `{ job & step & } >out`.
/// Its writes are made appends meanwhile, so that none lands beyond the end or on the job's.
pub fn shorten_beside_step(
    file: &File,
    given: &OwnedFd,
    len: u64,
    mut spare: impl FnMut(&File) -> Result<()>,
) -> Result<()> {
    let mut shorten = || match len > 0 && take_out(file, len, b"", &mut spare)? {
        true => Ok(None),
        false => await_quiet(file, &mut spare).map(Some),
    };
    let flags = fcntl_getfl(given)?;
    fcntl_setfl(given, flags | OFlags::APPEND)?;
    let outcome = shorten();
    seek(given, rustix::fs::SeekFrom::End(0))?;
    fcntl_setfl(given, flags)?;
    let Some(end) = outcome? else { return Ok(()) };
    let cut = cut_over_net(file, Some(given), len, end);
    cut.inspect_err(|_| _ = seek(given, rustix::fs::SeekFrom::End(0)))
}

/// For a description that is the job's alone, as after `>out`. Others may append by the file's name.
pub fn shorten_output(
    file: &mut File,
    given: &OwnedFd,
    len: u64,
    mut spare: impl FnMut(&File) -> Result<()>,
) -> Result<()> {
    // No lease keeps other machines out. A new inode would cut its readers short, whereas a line that
    // is lost in the instant of the cut would be written over natively too.
    if disk::may_be_remote(&*file) {
        return shorten_if_quiet(file, len, spare);
    }
    match shorten_given(file, given, len, &mut spare) {
        Err(error) if error.is::<InUse>() => shorten_beside_step(file, given, len, spare),
        cut => cut,
    }
}

/// For a local file that must keep its inode, though no lease can be had.
pub fn shorten_in_use(
    file: &File,
    len: u64,
    mut spare: impl FnMut(&File) -> Result<()>,
) -> Result<()> {
    if len > 0 && take_out(file, len, b"", &mut spare)? {
        return Ok(());
    }
    let end = file.metadata()?.len();
    spare(file)?;
    cut_over_net(file, None, len, end)
}

fn shorten_if_quiet(file: &File, len: u64, spare: impl FnMut(&File) -> Result<()>) -> Result<()> {
    await_quiet(file, spare)?;
    Ok(file.set_len(len)?)
}

/// Puts `instead` in the place of the spared bytes from `len` on. Returns whether it could.
fn take_out(
    file: &File,
    len: u64,
    instead: &[u8],
    mut spare: impl FnMut(&File) -> Result<()>,
) -> Result<bool> {
    if !disk::can_collapse(file) {
        return Ok(false);
    }
    for _ in 0..MOST_TRIES_FOR_PADDING {
        let end = file.metadata()?.len();
        spare(file)?;
        match pad(file, len, instead, end) {
            Ok(Some(cut)) => return Ok(cut.collapse(file)?),
            Ok(None) => {}
            // The disk may be full.
            Err(_) => break,
        }
    }
    Ok(false)
}

/// Only `given` can have the lease, since we cannot close it. It need not be open for reading, so
/// the end is spared first, and cut only if it is still the end.
fn shorten_given(
    file: &mut File,
    given: &OwnedFd,
    len: u64,
    mut spare: impl FnMut(&File) -> Result<()>,
) -> Result<()> {
    for _ in 0..MOST_TRIES_FOR_LEASE {
        let end = file.metadata()?.len();
        spare(file)?;
        let offset = file.stream_position()?;
        *file = given.try_clone()?.into();
        let cut = |_lease| {
            let is_as_spared = file.metadata()?.len() == end;
            is_as_spared.then(|| file.set_len(len)).transpose().map(|_| is_as_spared)
        };
        let was_cut = have_alone(given).map(cut).transpose()?;
        *file = reopen_as_owner(given, OFlags::RDWR)?.into();
        file.seek(SeekFrom::Start(offset))?;
        match was_cut {
            Some(true) => return Ok(()),
            Some(false) => {}
            None => break,
        }
    }
    bail!(InUse)
}

/// `None` if somebody keeps it open.
pub fn have_alone(file: &impl AsFd) -> Option<Lease<'_>> {
    for _ in 0..MOST_TRIES_FOR_LEASE {
        match Lease::take(file.as_fd()) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => sleep(Duration::from_millis(1)),
            taken => return taken.ok(),
        }
    }
    None
}

/// Only whole blocks can go, and not the last. So what `stays` of the block at `from` is first put
/// in a new last block at `to`, which then takes that one's place.
struct Cut {
    from: u64,
    to: u64,
    stays: Vec<u8>,
}

impl Cut {
    /// Returns whether it could. If not, the part that stays is as it was.
    fn collapse(&self, file: &File) -> io::Result<bool> {
        let Cut { from, to, stays } = self;
        match fallocate(file, FallocateFlags::COLLAPSE_RANGE, *from, to - from) {
            Ok(()) => Ok(true),
            // A file system frees the range first, and may fail after that.
            Err(_) => file.write_all_at(stays, *from).map(|()| false),
        }
    }
}

/// Prepares to take out the bytes from `len` to `end`. `None` if the file has grown beyond that.
fn pad(file: &File, len: u64, instead: &[u8], end: u64) -> io::Result<Option<Cut>> {
    let block = fstatvfs(file)?.f_bsize;
    if end <= len || block == 0 {
        return Err(ErrorKind::InvalidInput.into());
    }
    let (from, to) = (len.saturating_sub(1) / block * block, end.next_multiple_of(block));
    let mut stays = vec![0; (len - from) as usize];
    file.read_exact_at(&mut stays, from)?;
    stays.extend(instead);
    let padding = vec![PADDING; (to - end) as usize + stays.len()];
    fallocate(file, FallocateFlags::KEEP_SIZE, end, padding.len() as u64)?;
    if append(file, &padding)? != end + padding.len() as u64 {
        return Ok(None);
    }
    file.write_all_at(&stays, to)?;
    Ok(Some(Cut { from, to, stays }))
}

/// Returns where the bytes end. It opens nothing, since to close that would release the program's locks.
pub fn append(mut file: &File, bytes: &[u8]) -> io::Result<u64> {
    let offset = file.stream_position()?;
    let count = pwritev2(file, &[IoSlice::new(bytes)], u64::MAX, ReadWriteFlags::APPEND)?;
    let end = file.stream_position()?;
    file.seek(SeekFrom::Start(offset))?;
    if count < bytes.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(end) }
}

#[test]
fn only_the_end_goes_whatever_the_lengths() {
    let text = Vec::from_iter((0..20_000_u32).map(|it| (it % 251) as u8));
    for len in [1, 4095, 4096, 4097, 8192] {
        for end in [len + 1, 12_288, 20_000] {
            let mut other = tempfile::NamedTempFile::new().unwrap();
            io::Write::write_all(&mut other, &text[..end]).unwrap();
            let mut file = other.reopen().unwrap();
            let left = match shorten_shared(&mut file, None, len as u64, |_| Ok(())) {
                Err(error) if error.is::<InUse>() && !disk::can_collapse(&file) => end,
                cut => cut.map(|()| len).unwrap(),
            };
            assert!(std::fs::read(other.path()).unwrap() == text[..left], "{end} to {len}");
        }
    }
}
