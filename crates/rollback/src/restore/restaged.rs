//! A script that is given again repeats the steps in front of the job. One of those may begin a file
//! to which the job appends, and this time with another result.

use std::fs::File;
use std::io::{self, Read, Seek};

use anyhow::{Result, ensure};

use super::removal::has_only_messages;
use super::survey::regular;
use super::{Plan, Wanted};
use crate::log::kept;

impl Plan<'_> {
    /// As for a file that the job was given: the new result stays if it has the old one's length.
    pub(super) fn regard_new_fronts(&self) -> Result<()> {
        let is_log = |it: &Wanted| {
            it.is_appended && it.saved.given.is_none() && it.saved.content.is_some() && !it.stays
        };
        for (&key, wanted) in self.files.iter().filter(|it| is_log(it.1)) {
            let first = wanted.saved.first_found.as_deref().filter(|it| it.0 > 0);
            let Some((&(len, checksum), name)) = first.zip(wanted.names.first()) else { continue };
            let mut known = self.launch.new_fronts.lock();
            let Some(now) = regular(name)?.map(|it| it.stx_size) else { continue };
            if self.follows_script() && self.has_other_front(name, key, wanted)? {
                let file = self.open_named(name)?;
                if has_only_messages(&file, 0)? || kept::checksum_of(&file)? == checksum {
                    continue;
                }
                ensure!(
                    now == len,
                    "what stands in {} in front of the job's lines has changed in length; move it away, \
                     and the job goes on with what stood there at first",
                    name.display()
                );
                known.insert((key, self.mark()));
            }
            if now >= len && known.contains(&(key, self.mark())) {
                wanted.new_front.set(len);
            }
        }
        Ok(())
    }

    /// For a new inode.
    pub(super) fn copy_new_front(&self, wanted: &Wanted, mut to: &File) -> Result<()> {
        let len = wanted.new_front.get();
        if let Some(name) = wanted.names.first().filter(|_| len > 0 && wanted.saved.given.is_none()) {
            to.rewind()?;
            io::copy(&mut (&*self.open_named(name)?).take(len), &mut to)?;
        }
        Ok(())
    }
}
