//! A script that is given again may begin anew a file to which the job appends, with another result
//! or another banner. The job's lines then go behind that, at each return to the same cut.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use rustix::fs::OFlags;
use tessellate_hostfs::disk;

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
    let is_log = file.is_appended && file.saved.given.is_none() && file.saved.content.is_some();
    file.saved.first_found.as_deref().filter(|_| is_log && !file.names.is_empty()).map(|it| it.0)
}

impl Plan<'_> {
    fn begun(&self, key: Key, ending: &str) -> PathBuf {
        self.fence.own(format!("{BEGUN}{}-{key}{ending}", self.mark()))
    }

    /// Returns the files that the script may have begun anew.
    pub(super) fn find_new_fronts(&self) -> Result<Vec<Key>> {
        let mut new = Vec::new();
        let logs =
            self.files.iter().filter(|it| self.follows_script() && old_front(it.1).is_some());
        for (&key, wanted) in logs {
            let name = &wanted.names[0];
            let Some(status) = regular(name)? else { continue };
            // One that has been emptied comes back.
            if self.has_other_front(name, key, wanted)?
                && !has_only_messages(&*self.open_named(name)?, 0)?
            {
                // With another length it may as well be the job's own lines, edited.
                ensure!(
                    status.stx_size <= LONGEST && Some(status.stx_size) == old_front(wanted),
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
