//! A machine's disk: in the sandbox a real ext4 on a loop device, and otherwise a directory.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use walkdir::{DirEntry, WalkDir};

use crate::shell::{run, script};

/// `EXT4_IOC_SHUTDOWN`, flushing neither data nor journal.
const SHUT_DOWN: &str =
    "import fcntl, os; fcntl.ioctl(os.open('disk', os.O_RDONLY), 0x8004587d, bytes([2, 0, 0, 0]))";
/// So that no block escapes.
const DAMAGE_EVERY_BYTES: usize = 2048;

pub struct Disk {
    home: PathBuf,
    is_mounted: bool,
}

impl Disk {
    pub fn make(home: &Path, mount: bool) -> Result<Disk> {
        fs::create_dir_all(home.join("disk"))?;
        let disk = Disk { home: home.into(), is_mounted: mount };
        if mount {
            disk.run("truncate -s 4G image; mkfs.ext4 -q -m 0 -E lazy_journal_init image")?;
            disk.mount()?;
        }
        Ok(disk)
    }

    pub fn store(&self) -> PathBuf {
        self.home.join("disk/store")
    }

    fn run(&self, text: &str) -> Result<()> {
        run(script(text).current_dir(&self.home)).map(drop)
    }

    fn mount(&self) -> Result<()> {
        self.run("mount -o loop,discard,noinit_itable image disk")
    }

    /// What was not synced is lost, and nothing more is written.
    pub fn lose_power(&self) -> Result<()> {
        run(Command::new("python3").args(["-c", SHUT_DOWN]).current_dir(&self.home)).map(drop)
    }

    pub fn regain_power(&self) -> Result<()> {
        self.run("for try in $(seq 100); do umount disk && exit; sleep 0.1; done; exit 1")?;
        self.mount()
    }

    /// The job deletes old segments meanwhile, so their room is taken too, a few times.
    pub fn fill(&self) -> Result<()> {
        self.run("for n in 1 2 3; do fallocate -l 4G disk/filler$n || true; sleep 0.3; done")
    }

    pub fn make_room(&self) -> Result<()> {
        self.run("rm -f disk/filler?")
    }

    /// Every write waits until the thaw.
    pub fn freeze(&self) -> Result<()> {
        self.run("fsfreeze --freeze disk")
    }

    pub fn thaw(&self) -> Result<()> {
        self.run("fsfreeze --unfreeze disk")
    }

    /// A file may be deleted before it is copied.
    pub fn back_up(&self) -> Result<()> {
        self.run("rm -rf backup; cp -a disk/store backup || test -d backup")
    }

    pub fn restore_backup(&self) -> Result<()> {
        self.run("rm -rf disk/store; mv backup disk/store")
    }

    pub fn erase(&self) -> Result<()> {
        self.run("rm -rf disk/store")
    }

    pub fn largest_file(&self) -> Option<u64> {
        files(&self.store(), |_| true).flat_map(|file| file.metadata()).map(|it| it.len()).max()
    }

    /// A segment may be collected before its turn.
    pub fn truncate_segments(&self) -> Result<()> {
        self.run("truncate --no-create --size 0 disk/store/*/*-*")
    }

    pub fn corrupt_ledgers(&self) -> Result<()> {
        self.run("for ledger in disk/store/*/ledger; do printf X >>$ledger; done")
    }

    /// Flips bits all through each segment that has `part` in its name, and returns their number.
    pub fn corrupt(&self, part: &str) -> Result<usize> {
        let is_segment = |file: &DirEntry| file.file_name().to_string_lossy().contains(part);
        let open = |file: DirEntry| File::options().read(true).write(true).open(file.path()).ok();
        let mut count = 0;
        for file in files(&self.store(), |_| true).filter(is_segment).filter_map(open) {
            for offset in (100..file.metadata()?.len()).step_by(DAMAGE_EVERY_BYTES) {
                let mut byte = [0];
                file.read_exact_at(&mut byte, offset)?;
                file.write_all_at(&[byte[0] ^ 4], offset)?;
            }
            count += 1;
        }
        Ok(count)
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        if self.is_mounted {
            // Whatever is left goes with the sandbox.
            let _ = self.run("fsfreeze --unfreeze disk || true; umount --lazy disk; rm image");
        }
    }
}

/// They come and go during the walk.
fn files(root: &Path, enter: fn(&DirEntry) -> bool) -> impl Iterator<Item = DirEntry> + use<> {
    let entries = WalkDir::new(root).into_iter().filter_entry(enter).filter_map(Result::ok);
    entries.filter(|entry| entry.file_type().is_file())
}

pub fn bytes_in(root: &Path) -> u64 {
    files(root, |_| true).filter_map(|file| file.metadata().ok()).map(|it| it.len()).sum()
}

/// The files that someone other than their owner could reach and read.
pub fn exposed_in(root: &Path) -> impl Iterator<Item = String> + use<> {
    let is_open = |entry: &DirEntry| entry.metadata().is_ok_and(|it| it.mode() & 0o077 != 0);
    files(root, is_open).map(|file| file.path().display().to_string())
}
