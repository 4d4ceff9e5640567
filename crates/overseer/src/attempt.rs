//! Which job a run is an attempt at, so that a script's retry can be told from its next sample.

use std::env;
use std::os::unix::ffi::OsStrExt;
use std::path::{self, Path};

use serde::{Deserialize, Serialize};

use crate::Footprint;

type Hash = [u8; 32];

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Attempt {
    command: Hash,
    /// `None` for `resume`, and for a command that was refused before it knew.
    job: Option<Hash>,
    directory: Option<Hash>,
    pub files: Footprint,
}

impl Attempt {
    pub(crate) fn of_command() -> Attempt {
        let command = (env::current_dir().ok(), Vec::from_iter(env::args_os()));
        let mut files = Footprint::default();
        files.add_command(&command.1);
        Attempt { command: hash(format!("{command:?}").as_bytes()), files, ..Attempt::default() }
    }

    pub fn set_job(&mut self, identity: &[u8]) {
        self.job = Some(hash(identity));
    }

    /// It need not be there yet.
    pub fn set_directory(&mut self, job_dir: &Path) {
        let path = path::absolute(job_dir).unwrap_or(job_dir.into());
        let real = path.ancestors().find_map(|above| {
            let mut real = above.canonicalize().ok()?;
            real.extend(path.strip_prefix(above).ok()?);
            Some(real)
        });
        self.directory = Some(hash(real.unwrap_or(path).as_os_str().as_bytes()));
    }

    /// Whether this one, by finishing, has done what `earlier` left undone.
    pub fn makes_good(&self, earlier: &Attempt) -> bool {
        match (self.job.zip(earlier.job), earlier.directory) {
            (Some((own, other)), _) => own == other,
            (None, Some(_)) => self.directory == earlier.directory,
            (None, None) => self.command == earlier.command,
        }
    }
}

fn hash(bytes: &[u8]) -> Hash {
    blake3::hash(bytes).into()
}

#[test]
fn only_the_same_job_makes_an_attempt_good() {
    let attempt = |command, job: Option<&str>, directory: Option<&str>| {
        let mut attempt = Attempt { command: [command; 32], ..Attempt::default() };
        job.inspect(|it| attempt.set_job(it.as_bytes()));
        directory.inspect(|it| attempt.set_directory(it.as_ref()));
        attempt
    };
    let stopped = attempt(1, Some("a"), Some("job"));
    assert!(attempt(2, Some("a"), Some("job")).makes_good(&stopped));
    assert!(attempt(2, None, Some("./job/")).makes_good(&stopped));
    assert!(!attempt(1, Some("b"), Some("job")).makes_good(&stopped));
    assert!(!attempt(2, None, Some("other")).makes_good(&stopped));
    assert!(stopped.makes_good(&attempt(1, None, None)));
    assert!(!stopped.makes_good(&attempt(2, None, None)));
}
