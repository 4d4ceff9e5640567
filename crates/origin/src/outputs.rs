//! What a job that has ended left behind. A later launcher repeats its status only if that is still there.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::undo::Location;

/// So much of each end of a file tells it from another.
const SAMPLE_BYTES: u64 = 4096;
/// The job's record must stay small.
const MOST_RECORDED_BYTES: usize = 256 << 10;

/// Those that the job was given open come first, and then the largest.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Outputs(Vec<Output>);

#[derive(Clone, Serialize, Deserialize)]
pub struct Output {
    name: Location,
    is_given: bool,
    len: u64,
    sample: [u8; 8],
}

impl Output {
    pub fn of(name: Location, is_given: bool, file: &File) -> io::Result<Output> {
        let len = file.metadata()?.len();
        Ok(Output { name, is_given, len, sample: sample(file, len)? })
    }

    /// It may have grown, since a log is appended to by others too.
    fn check(&self) -> Result<()> {
        let is_whole = match File::open(&*self.name) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                self.name.metadata().is_ok_and(|it| it.len() >= self.len)
            }
            file => file.and_then(|it| sample(&it, self.len)).is_ok_and(|it| it == self.sample),
        };
        ensure!(is_whole, "{} is no longer as the program left it", self.name.display());
        Ok(())
    }
}

impl Outputs {
    pub(crate) fn new(mut outputs: Vec<Output>) -> Outputs {
        outputs.sort_by_key(|it| (!it.is_given, std::cmp::Reverse(it.len)));
        Outputs(outputs)
    }

    /// It is the only file that we know of in a job without checkpoints.
    pub(crate) fn of_standard_output() -> Outputs {
        let name = Location::of(io::stdout()).filter(|name| name.is_file());
        let describe = |name: Location| Output::of(name.clone(), true, &File::open(&*name)?);
        Outputs(name.into_iter().flat_map(describe).collect())
    }

    /// As many as a record has room for.
    pub fn abridged(&self) -> Outputs {
        let mut bytes = 0;
        let fits = |output: &&Output| {
            bytes += output.name.as_os_str().len() + size_of::<Output>();
            bytes <= MOST_RECORDED_BYTES
        };
        Outputs(self.0.iter().take_while(fits).cloned().collect())
    }

    pub fn check(&self) -> Result<()> {
        tessellate_sys::revalidate_paths(self.0.iter().map(|output| &*output.name));
        self.0.iter().try_for_each(Output::check)
    }
}

fn sample(file: &File, len: u64) -> io::Result<[u8; 8]> {
    let (mut bytes, mut hasher) = (vec![0; len.min(SAMPLE_BYTES) as usize], blake3::Hasher::new());
    for at in [0, len.saturating_sub(SAMPLE_BYTES)] {
        file.read_exact_at(&mut bytes, at)?;
        hasher.update(&bytes);
    }
    Ok(*hasher.finalize().as_bytes().first_chunk().expect("a hash is longer"))
}
