//! Brings back a file that the job has only moved since the cut, and that others have then removed.

use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::os::fd::BorrowedFd;
use std::os::unix::fs::OpenOptionsExt;

use anyhow::Result;
use rustix::fs::OFlags;
use tessellate_hostfs::{disk, examine, reopen_as_owner, time};

use super::{Plan, Wanted};
use crate::log::kept::{self, Form};
use crate::log::{Deed, remove_if_there};
use crate::observer::Observer;
use crate::saved::Key;
use crate::tracker::Tracker;

impl Plan<'_> {
    /// Each becomes a kept link, as if the job had removed the file itself. One that cannot stays missing.
    pub(super) fn bring_back_collected(
        &mut self,
        last: Option<&Tracker>,
        observer: &dyn Observer,
    ) -> Result<()> {
        // A command that is given again is held to the inputs that it has now.
        if self.is_final || self.follows_script() || !self.has_log {
            return Ok(());
        }
        let is_collected = |(key, it): &(&Key, &Wanted)| {
            it.is_only_copy()
                && it.deeds.contains(&Deed::Moved)
                && !self.survivors.contains_key(key)
                && matches!(&it.names[..], [name] if matches!(name.find(), Ok(None)))
        };
        for key in Vec::from_iter(self.files.iter().filter(is_collected).map(|it| *it.0)) {
            if self.remake_link(key, last).is_ok() {
                self.survivors.extend(self.kept_link(key)?.map(|it| (key, it)));
                observer.warn(&format!(
                    "another process has taken {} from where the job had moved it, so it comes back \
                     from a copy",
                    self.files[&key].names[0].display()
                ));
            }
        }
        Ok(())
    }

    fn remake_link(&self, key: Key, last: Option<&Tracker>) -> Result<()> {
        let saved = &self.files[&key].saved;
        let open = |it: BorrowedFd| reopen_as_owner(it, OFlags::RDONLY).map(File::from);
        let original = last.and_then(|it| it.ledger.lock().kept.moved(key).map(open));
        let (mut copy, len) = match original.transpose()? {
            Some(original) => original.metadata().map(|it| (original, it.len()))?,
            None => kept::open_checked(&kept::path(self.fence, key, Form::Moved))
                .map(|it| (it.0, it.1))?,
        };
        let stamp = (len, time(examine(&copy)?.stx_mtime));
        anyhow::ensure!(stamp == (saved.len, saved.attributes.modified), "it had changed");
        let draft = self.fence.own(format!("{}{key}.draft", kept::PREFIX));
        remove_if_there(&draft)?;
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
        copy.rewind()?;
        io::copy(&mut copy.take(len), &mut file).inspect_err(|_| _ = fs::remove_file(&draft))?;
        anyhow::ensure!(saved.attributes.apply(&file)?, "it cannot have its attributes again");
        disk::sync(&file)?;
        fs::rename(draft, kept::path(self.fence, key, Form::Link))?;
        Ok(self.fence.sync_directory()?)
    }
}
