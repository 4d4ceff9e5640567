//! Makes sure that what the job wrote has reached its files, before a checkpoint or the exit counts.

use std::collections::BTreeSet;
use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};

use anyhow::{Context, Result, ensure};
use tessellate_hostfs::Location;
use tessellate_hostfs::disk::{self, is_lost_write};

use super::Tracker;
use super::cut::parents;
use crate::file::Tracked;
use crate::output::{LostWrite, Output, await_writes};

impl Tracker {
    /// For a sync or a close of the guest's. If that fails, it has used up the news of a lost write,
    /// which a checkpoint that was cut earlier must not hide from it.
    pub fn let_guest_sync(&self, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        self.echo(false);
        let _under_way = self.syncs.read();
        sync().inspect_err(|error| {
            if is_lost_write(error) {
                self.has_lost_write.store(true, SeqCst);
            }
        })
    }

    /// For a file that is being saved. A failure halts the job, since the guest would not hear of it.
    pub(super) fn sync_content(&self, file: &Tracked) -> Result<()> {
        let names_stand_still = self.ledger.lock();
        let busy = names_stand_still.busy.clone();
        let _in_use = busy.begin(file.inode);
        let opened = file.find_for_sync()?;
        drop(names_stand_still);
        let Some(opened) = opened else { return Ok(()) };
        let _under_way = self.syncs.read();
        if let Err(error) = file.sync(&opened)? {
            self.halt_for_lost_write(&opened, &error);
        }
        self.check()
    }

    /// If another process's sync was told of a lost write first, only older descriptions still know.
    pub fn ask_of_writes(&self, writer: &Weak<impl AsFd + ?Sized>) {
        if let Some(writer) = writer.upgrade()
            && let Err(error) = await_writes(writer.as_fd())
            && is_lost_write(&error)
        {
            self.halt_for_lost_write(&writer, &error);
        }
    }

    /// A closed file may have forgotten a lost write, and a later epoch would never hear of it.
    pub(super) fn ask_disks(&self) -> Result<()> {
        if self.fence.is_durable
            && let Err(lost) = self.disks.sync_own()
        {
            self.halt(lost.to_string());
        }
        self.check()
    }

    fn halt_for_lost_write(&self, file: impl AsFd, error: &io::Error) {
        let what = "a write that the program was told had succeeded has failed";
        self.halt(format!("{}: {what}: {error}", Location::shown(file).display()));
    }

    /// Fails if any sync since the cut has, even one that another thread is still in.
    pub(super) fn check_syncs(&self) -> Result<()> {
        drop(self.syncs.write());
        ensure!(!self.has_lost_write.load(SeqCst), "a write of the program's has failed");
        self.check()
    }

    /// Says whether that stands for a sync of each. It tells of no error in any one of them.
    pub(super) fn sync_if_many<'a>(
        &self,
        files: impl ExactSizeIterator<Item = &'a Arc<Tracked>>,
    ) -> io::Result<bool> {
        if files.len() <= disk::MOST_SYNCED_SINGLY {
            return Ok(false);
        }
        let directory =
            |file: &Arc<Tracked>| Some(file.state.lock().names.last()?.parent()?.into());
        disk::sync_file_systems(BTreeSet::from_iter(files.filter_map(directory)).into_iter())
    }

    /// Notes the file systems that the job has used, also in earlier epochs.
    pub fn note_places(&self) {
        let ledger = self.ledger.lock();
        let names = ledger.names.keys().chain(&ledger.touched).chain(ledger.inputs.names());
        let directories = BTreeSet::from_iter(parents(names));
        drop(ledger);
        directories.iter().for_each(|it| self.disks.note_path(it));
    }

    /// No image holds what a child wrote, or what an adopted process had written and closed.
    pub(super) fn sync_unknown_writes(&self) -> Result<()> {
        if self.disks.is_in_doubt() {
            self.note_places();
        }
        let synced = self.disks.sync(self.fence.is_durable, |it| self.observer.warn(it));
        if let Some(lost) = synced.as_ref().err().and_then(|it| it.downcast_ref::<LostWrite>()) {
            self.halt(lost.to_string());
        }
        synced.context("syncing what other processes wrote for the job")
    }

    /// For when the program has ended, and nothing can write its files any more.
    pub fn sync_outputs(&self) -> Result<Vec<Output>> {
        self.echo(true);
        let ledger = self.ledger.lock();
        let written = ledger.named.values().filter(|file| file.state.lock().is_written);
        let written = Vec::from_iter(written.cloned());
        let mut directories = ledger.unsynced.clone();
        directories.extend(parents(&ledger.touched));
        let child_ran = ledger.child_ran;
        drop(ledger);

        // A checkpoint has synced the content of those that are settled, but perhaps not their modes.
        let are_synced = self.sync_if_many(written.iter())? && !child_ran;
        let mut doubtful = written.iter().filter(|it| !are_synced || !it.state.lock().is_settled());
        doubtful.try_for_each(|file| self.sync_content(file))?;
        let unreachable = self.sync_unreachable()?;
        self.sync_unknown_writes()?;
        self.fence.sync_directories(&directories).context("syncing the job's directories")?;
        drop(self.syncs.write());
        self.check()?;

        let describe = |file: &Arc<Tracked>| {
            let found = file.find()?;
            let mut state = file.state.lock();
            let (name, is_given) = (state.names.last()?.clone(), state.given.is_some());
            Some(state.read(found, |open| Output::of(name, is_given, open)))
        };
        let outputs = written.iter().filter(|_| self.fence.is_durable).filter_map(describe);
        let outputs = outputs.chain(unreachable.into_iter().map(Ok));
        outputs.collect::<io::Result<_>>().context("reading the job's output")
    }
}
