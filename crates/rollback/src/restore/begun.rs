//! A script that is given again may begin anew a file to which the job appends, with another result
//! or another banner. The job's lines then go behind that, at each return to the same cut.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use rustix::fs::OFlags;
use tessellate_hostfs::{disk, inode_of};

use super::removal::has_only_messages;
use super::survey::regular;
use super::{Plan, Wanted};
use crate::log::kept::{self, BEGUN};
use crate::log::{Deed, remove_if_there};
use crate::saved::Key;

/// It is held in memory.
const LONGEST: u64 = 64 << 20;

/// How many bytes stand in front of the job's, if it has only appended to an older file.
fn old_front(file: &Wanted) -> Option<u64> {
    let is_log = file.is_appended && file.saved.content.is_some() && !file.names.is_empty();
    let unwritten =
        (file.saved.given.is_some() && !file.saved.is_written).then_some(file.saved.len);
    file.saved.first_found.as_deref().map(|it| it.0).or(unwritten).filter(|_| is_log)
}

/// Whether the job first appended to an older file after the cut, so that no image has its lines.
fn is_late_log(file: &Wanted) -> bool {
    let is_log = file.is_appended && !file.names.is_empty() && !file.stays;
    is_log && file.saved.content.is_none() && file.has_copy()
}

impl Plan<'_> {
    fn begun(&self, key: Key, ending: &str) -> PathBuf {
        self.fence.own(format!("{BEGUN}{}-{key}{ending}", self.mark()))
    }

    /// Whether it is given again by a `>>` of the job's own, and is no log of ours or of the script's.
    fn is_own_redirection(&self, file: &Wanted, number: i32) -> bool {
        let name = &file.names[0];
        let is_given =
            |number| self.launch.given.get(number).is_ok_and(|it| name.leads_to(it.inode));
        is_given(number)
            && !inode_of(io::stderr()).is_some_and(|it| name.leads_to(it))
            && !self.is_unwritten(file)
            && !self.launch.settings.scheduler_logs.iter().any(|it| **it == **name)
            && !self.is_written_by_parent(name)
    }

    /// Returns the files that the script may have begun anew.
    pub(super) fn find_new_fronts(&self) -> Result<Vec<Key>> {
        let mut new = Vec::new();
        let is_log = |it: &Wanted| match it.saved.given {
            None => old_front(it).is_some() || self.image.is_some() && is_late_log(it),
            Some(number) => {
                (old_front(it) > Some(0) || is_late_log(it)) && self.is_own_redirection(it, number)
            }
        };
        let logs = self.files.iter().filter(|it| self.follows_script() && is_log(it.1));
        for (&key, wanted) in logs {
            let name = &wanted.names[0];
            let Some(status) = regular(name)? else { continue };
            // One that has been emptied comes back.
            if self.has_other_front(name, key, wanted)?
                && !has_only_messages(&*self.open_named(name)?, 0)?
            {
                ensure!(
                    !is_late_log(wanted),
                    "{} has been rewritten, and may have lines of the job's that must be undone; \
                     `tessellate resume --keep-new-files` goes on with what stood there at first",
                    name.display()
                );
                // With another length it may as well be the job's own lines, edited.
                ensure!(
                    status.stx_size <= LONGEST
                        && Some(status.stx_size) == old_front(wanted)
                        && (!wanted.saved.was_read || self.has_first_bytes(name, key)?),
                    "what stands in {} in front of the job's lines has changed; `tessellate resume` \
                     goes on with what stood there at first",
                    name.display()
                );
                new.push(key);
            }
        }
        Ok(new)
    }

    /// Before they go back.
    pub(super) fn keep_new_fronts(&self, new: &[Key]) -> Result<()> {
        for &key in new {
            let mut copy = File::create(self.begun(key, ".new"))?;
            io::copy(&mut &*self.open_named(&self.files[&key].names[0])?, &mut copy)?;
            self.fence.sync(&copy)?;
        }
        Ok(())
    }

    /// Once they are back.
    pub(super) fn put_lines_behind_new_fronts(&mut self, new: &[Key]) -> Result<()> {
        if self.fence.list(BEGUN)?.is_empty() {
            return Ok(());
        }
        let logs = self.files.iter().filter_map(|(&key, it)| Some((key, old_front(it)?)));
        for (key, old_len) in Vec::from_iter(logs) {
            let (front, wanted) = (self.begun(key, ""), &self.files[&key]);
            let Some(found) = wanted.names[0].find()? else { continue };
            if new.contains(&key) {
                let (file, draft) = (self.open_named(&wanted.names[0])?, self.begun(key, ".new"));
                if !has_lines_of(&fs::read(&draft)?, &file, old_len)? {
                    fs::rename(&draft, &front)?;
                    self.fence.sync_directory()?;
                }
                remove_if_there(&draft)?;
            }
            let Ok(mut front) = File::open(front) else { continue };
            if !wanted.stays {
                self.scratch.log_deeds([(key, Deed::Restored)])?;
                let mut file = self.launch.locks.reopen(found, OFlags::RDWR)?;
                let spliced = self.splice(&mut file, old_len, &mut front);
                spliced.with_context(|| wanted.restoring())?;
            }
            let found = (front.metadata()?.len(), kept::checksum_of(&front)?);
            let wanted = self.files.get_mut(&key).expect("it has just been listed");
            (wanted.saved.first_found, wanted.is_begun_anew) = (Some(found.into()), true);
            // The outcome is logged for it.
            (!wanted.stays).then(|| wanted.note(Deed::Restored));
        }
        Ok(())
    }

    fn splice(&self, file: &mut File, old_len: u64, front: &mut File) -> Result<()> {
        let mut lines = self.fence.scratch_file()?;
        file.seek(SeekFrom::Start(old_len))?;
        io::copy(file, &mut lines)?;
        lines.rewind()?;
        file.rewind()?;
        let len = io::copy(front, file)? + io::copy(&mut lines, file)?;
        file.set_len(len)?;
        Ok(disk::sync(file)?)
    }
}

/// Whether it is no new beginning, but the job's own lines, which somebody has edited or cut.
fn has_lines_of(front: &[u8], mut file: &File, from: u64) -> io::Result<bool> {
    let mut old = Vec::new();
    file.rewind()?;
    file.take(from.min(LONGEST)).read_to_end(&mut old)?;
    // A line that stood there before, such as a rule, shows nothing.
    let old = BTreeSet::from_iter(old.split(|&byte| byte == b'\n'));
    let theirs =
        front.split(|&byte| byte == b'\n').filter(|it| !it.is_empty() && !old.contains(it));
    let theirs = Vec::from_iter(theirs);
    file.seek(SeekFrom::Start(from))?;
    let mut is_first = true;
    for line in BufReader::new(file).split(b'\n') {
        let line = line?;
        if theirs.last() == Some(&&line[..]) || is_first && theirs.contains(&&line[..]) {
            return Ok(true);
        }
        is_first &= line.is_empty() || old.contains(&line[..]);
    }
    Ok(false)
}
