//! Notes where the job writes, for whatever the undo tracker does not answer for.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustix::fs::{OFlags, fcntl_getfl};
use tessellate_hostfs::{Kind, Location, disk};
use tessellate_sys::child::Recipe;
use tessellate_sys::descriptor::take_write_error;

use super::guard::Intent;
use super::{Description, Files};

/// What stands around a name in a shell's line, or in an option's value.
const SEPARATORS: &[u8] = b" \t\n<>|;&()'\"`=,";

impl Files {
    /// The regular files that are open to write, but for a log, whose failure is no reason to halt.
    fn writers(&self) -> Vec<Arc<Description>> {
        let tables = Vec::from_iter(self.tables.read().values().cloned());
        let mut files = Vec::new();
        for table in tables {
            let table = table.lock();
            let slots = table.iter().filter(|(fd, _)| fd.0 != libc::STDERR_FILENO);
            files.extend(slots.map(|(_, slot)| slot.file.clone()));
        }
        files.retain(|file| is_writer(file));
        files
    }

    /// If another process's sync was told of a lost write first, only these still know.
    pub fn ask_writers(&self) -> Result<()> {
        for writer in self.writers() {
            if let Some(error) = take_write_error(writer.as_fd()).err().filter(disk::is_lost_write)
            {
                let what = "a write that the program was told had succeeded has failed";
                return Err(error)
                    .context(format!("{}: {what}", Location::shown(&writer).display()));
            }
        }
        Ok(())
    }

    pub fn note_open_outputs(&self) {
        self.writers().iter().for_each(|file| self.has_opened_to_write(file));
    }

    pub(super) fn has_opened_to_write(&self, file: &Description) {
        let is_regular = matches!(file.kind, Kind::Regular(_));
        if let Some(name) = is_regular.then(|| Location::of(file)).flatten() {
            let is_synced_whole = self.tracker().is_none_or(|it| it.fence.is_durable);
            self.disks.note_file(file.inode.device, &name, is_synced_whole);
            file.ask_before_closing(&self.disks);
            if self.rollback.is_none() {
                self.disks.singly.note(&name);
                self.disks.names.lock().add(name);
            }
        }
    }

    pub(super) fn has_changed_names(&self, places: &[(Option<Location>, Intent)]) {
        if self.rollback.is_none() {
            let directories = places.iter().filter_map(|(name, _)| name.as_ref()?.parent());
            directories.for_each(|it| self.disks.note_path(it));
            places.iter().flat_map(|it| &it.0).for_each(|it| self.disks.singly.note(it));
        }
        if let [(Some(from), _), (Some(to), intent)] = places {
            self.rollback.iter().for_each(|it| it.host.awaited.has_named(to));
            self.disks.singly.note_alias(from, to);
            if *intent == Intent::Exchange {
                self.disks.singly.note_alias(to, from);
            }
        }
        let mut names = self.disks.names.lock();
        match places {
            [(Some(name), Intent::Remove)] => names.remove(name),
            [(Some(from), _), (Some(to), intent)] => {
                names.add_alias(from, to);
                match intent {
                    Intent::Exchange => names.add_alias(to, from),
                    Intent::Move if from != to => names.remove(from),
                    _ => {}
                }
            }
            // A file that had no name has got one.
            [(None, _), (Some(to), Intent::Link)] if self.rollback.is_none() => {
                names.add(to.clone())
            }
            _ => {}
        }
    }

    /// It may write anywhere, but these are likely, and so no failure there is taken for another's.
    pub fn expect_writes_by(&self, child: &Recipe<Arc<Description>>) {
        if let Some(cwd) = Location::of(&child.cwd) {
            let words = child.settings.args.iter().skip(1);
            let words = words.flat_map(|it| it.as_bytes().split(|byte| SEPARATORS.contains(byte)));
            let directories = words.filter_map(|it| Path::new(OsStr::from_bytes(it)).parent());
            let directories = BTreeSet::from_iter(directories.chain([Path::new("")]));
            directories.into_iter().for_each(|it| self.disks.note_path(&cwd.join(it)));
        }
        let given = child.descriptors.iter().map(|(_, file)| file).filter(|it| is_writer(it));
        for file in given {
            self.disks.child_may_write(file);
            self.heads.will_be_shared(file);
        }
        let held = child.descriptors.iter().filter_map(|(_, file)| self.held_output(file));
        held.for_each(|it| it.make_room_for_commands());
        if let Some(host) = self.rollback.as_ref().map(|it| &it.host) {
            for (_, file) in child.descriptors.iter().filter(|it| it.1.file_type.is_file()) {
                if host.given.passed(file.inode).is_some() {
                    host.streams.errors.will_be_shared(host, file);
                }
            }
        }
        self.note_places();
        self.disks.expect_writes();
    }

    /// The job has begun with writes that we know nothing of.
    pub fn was_adopted(&self, cwd: &Path) -> Result<()> {
        self.note_open_outputs();
        self.disks.note_path(cwd);
        self.disks.refuse_unknown_past(|it| !it.has_whole_sync())?;
        self.tracker().inspect(|tracker| tracker.note_places());
        // A container's layer has the libraries of every process in it.
        self.disks.refuse_unknown_past(|it| it == disk::Proof::Unknown)?;
        self.disks.refuse_past_elsewhere()?;
        self.note_places();
        self.disks.note_dirty_pages();
        Ok(())
    }

    fn note_places(&self) {
        if !self.disks.is_in_doubt() {
            self.disks.note_path(Path::new("."));
            self.tracker().inspect(|tracker| tracker.note_places());
        }
    }
}

fn is_writer(file: &Description) -> bool {
    matches!(file.kind, Kind::Regular(_))
        && fcntl_getfl(file).is_ok_and(|flags| flags.intersects(OFlags::ACCMODE))
}
