//! Keeps a checkpoint from bringing back lines that another job's rollback has taken out of a file
//! which both append to.
//!
//! A script that begins its log anew leaves the same file. But that rollback has had to set this
//! job's lines aside, under a name that says from which file they are, and who took them.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use tessellate_hostfs::{Location, is_set_aside, time};

use super::Plan;
use super::survey::regular;

fn tag(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_hex()[..8].into()
}

fn tag_of_file(name: &Location) -> String {
    format!("-of-{}-by-", tag(name.file_name().unwrap_or_default().as_encoded_bytes()))
}

impl Plan<'_> {
    /// Ends the name under which that file's end is set aside.
    pub(super) fn label_of_end(&self, name: &Location) -> String {
        let job = self.fence.directory().file_name().unwrap_or_default();
        tag_of_file(name) + &tag(job.as_encoded_bytes())
    }

    pub(super) fn refuse_reviving_rolled_back_lines(&self) -> Result<()> {
        let Some(image) = self.image.filter(|_| !self.is_vouched_for()) else { return Ok(()) };
        let mut listings = BTreeMap::new();
        for (&key, wanted) in &self.files {
            let stays = wanted.stays
                || self.is_unwritten(wanted)
                || self.is_recovery && self.is_left_alone(wanted);
            let is_log = wanted.is_appended && wanted.saved.content.is_some() && !stays;
            let Some(name) = wanted.names.first().filter(|_| is_log) else { continue };
            let beside = listings.entry(name.parent()).or_insert_with(|| {
                let all = name.parent().into_iter().flat_map(fs::read_dir).flatten().flatten();
                Vec::from_iter(all.filter(|it| is_set_aside(&it.file_name())).map(|it| it.path()))
            });
            let is_anothers = |it: &&PathBuf| {
                let (text, status) = (it.to_string_lossy(), Location::from(it).examine());
                text.contains(&tag_of_file(name))
                    && !text.ends_with(&self.label_of_end(name))
                    && status.ok().flatten().is_some_and(|it| time(it.stx_mtime) >= image.cut_at)
            };
            let Some(aside) = beside.iter().find(is_anothers) else { continue };
            ensure!(
                regular(name)?.is_some() && !self.has_other_front(name, key, wanted)?,
                "another job's rollback has taken lines out of {}, and to go back would bring back \
                 that job's too; add --keep-new-files to `tessellate resume` to have them, and see {} \
                 for this job's",
                name.display(),
                aside.display()
            );
        }
        Ok(())
    }
}
